//! Labels each log line with the simulated time and the host whose task wrote it.
//!
//! A task belongs to the host of the task that spawned it. The in-memory network runs a request's
//! handler in a task of the caller, so a handler's lines carry the caller's host.

use std::{cell::RefCell, collections::HashMap, fmt, rc::Rc};

use tokio::{runtime::Builder, task::Id, time::Instant};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

#[derive(Default)]
struct LogContext {
    start: Option<Instant>,
    current_host: Rc<str>,
    task_hosts: HashMap<Id, Rc<str>>,
}

thread_local! {
    static CONTEXT: RefCell<LogContext> = RefCell::default();
}

/// Writes the logs that `filter` selects to stdout. The syntax is that of `KAIRN_LOG`.
pub fn install_logger(filter: &str) {
    let write_label: fn(&mut Writer) -> fmt::Result = |writer| {
        CONTEXT.with_borrow(|context| {
            let elapsed = context.start.map(|start| start.elapsed()).unwrap_or_default();
            write!(writer, "{:7.3} {:9}", elapsed.as_secs_f64(), context.current_host)
        })
    };
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    subscriber.with_timer(write_label).with_ansi(false).init();
}

/// Makes the runtime of `builder` track each task's host, and call `on_poll` before each poll.
pub(crate) fn track_hosts(builder: &mut Builder, on_poll: impl Fn() + Send + Sync + 'static) {
    builder.on_task_spawn(|task| {
        CONTEXT.with_borrow_mut(|context| {
            context.task_hosts.insert(task.id(), context.current_host.clone());
        });
    });
    builder.on_before_task_poll(move |task| {
        CONTEXT.with_borrow_mut(|context| {
            context.current_host = context.task_hosts.get(&task.id()).cloned().unwrap_or_default();
        });
        on_poll();
    });
    builder.on_after_task_poll(|_| {
        CONTEXT.with_borrow_mut(|context| context.current_host = Rc::default());
    });
}

/// Forgets the previous run's tasks, and counts time from `start`.
pub(crate) fn reset_context(start: Instant) {
    CONTEXT.set(LogContext { start: Some(start), ..LogContext::default() });
}

/// Runs `action`, and assigns the tasks that it spawns to `host`.
pub(crate) fn run_on_host<T>(host: &str, action: impl FnOnce() -> T) -> T {
    let replace_host = |host| {
        CONTEXT.with_borrow_mut(|context| std::mem::replace(&mut context.current_host, host))
    };
    let previous_host = replace_host(host.into());
    let output = action();
    replace_host(previous_host);
    output
}
