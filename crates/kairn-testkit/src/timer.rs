//! A timer with a resolution of microseconds. Tokio's rounds each deadline up to a millisecond, which
//! the load would count as latency.

use std::{collections::BTreeMap, sync::Once, time::Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

static SLEEPERS: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>> = Mutex::new(BTreeMap::new());
static EARLIER_DEADLINE: Condvar = Condvar::new();

/// One thread serves all callers of a process, and wakes once for those with equal deadlines.
pub async fn sleep_precisely(deadline: Instant) {
    static START: Once = Once::new();
    START.call_once(|| {
        let builder = std::thread::Builder::new().name("load-timer".to_owned());
        builder.spawn(wake_sleepers).expect("cannot start the timer's thread");
    });
    if deadline <= Instant::now() {
        return;
    }
    let (sender, receiver) = oneshot::channel();
    {
        let mut sleepers = SLEEPERS.lock();
        if sleepers.first_key_value().is_none_or(|(first, _)| deadline < *first) {
            EARLIER_DEADLINE.notify_one();
        }
        sleepers.entry(deadline).or_default().push(sender);
    }
    receiver.await.expect("the timer's thread never ends");
}

fn wake_sleepers() {
    loop {
        let mut sleepers = SLEEPERS.lock();
        match sleepers.first_entry() {
            None => EARLIER_DEADLINE.wait(&mut sleepers),
            Some(first) if *first.key() <= Instant::now() => {
                let senders = first.remove();
                drop(sleepers);
                // A caller may have stopped waiting.
                senders.into_iter().for_each(|sender| _ = sender.send(()));
            }
            Some(first) => {
                let deadline = *first.key();
                EARLIER_DEADLINE.wait_until(&mut sleepers, deadline);
            }
        }
    }
}

#[tokio::test]
async fn short_sleep_ends_on_time_although_a_longer_one_began_earlier() {
    let start = Instant::now();
    let [long, short] = [3_600_000, 5].map(std::time::Duration::from_millis);
    tokio::select! {
        biased;
        () = sleep_precisely(start + long) => panic!("the long sleep ended first"),
        () = sleep_precisely(start + short) => assert!(start.elapsed() >= short),
    }
}
