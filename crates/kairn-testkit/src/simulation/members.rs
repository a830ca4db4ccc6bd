//! The members' machines. Each runs a real member node, and starts it again after a crash.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use kairn_member::{MemberError, MemberNode, NodeConfig};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::MemberId;
use kairn_replica::testing::derive_key;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::simulation::{
    check::MemberObserver,
    failure::{Verdict, require},
    logging::run_on_host,
    world::{Timing, World},
};

const MAX_DOWNTIME_MS: u64 = 2_500;

pub(crate) struct Member {
    pub id: MemberId,
    /// Also the name of its host and of its key.
    pub bic: String,
    pub timing: Timing,
    pub disk: RefCell<MemoryFileSystem>,
    /// Set while an injected fault makes the disk fail.
    pub is_disk_failing: Cell<bool>,
    /// Cancelled to end the current process.
    process: RefCell<CancellationToken>,
    node: watch::Sender<Option<MemberNode>>,
}

impl Member {
    pub fn new(id: MemberId, disk_seed: u64) -> Self {
        Self {
            id,
            bic: format!("BANKDEF{id}"),
            timing: Timing::default(),
            disk: RefCell::new(MemoryFileSystem::new(disk_seed)),
            is_disk_failing: Cell::new(false),
            process: RefCell::default(),
            node: watch::Sender::new(None),
        }
    }

    /// Ends the process at once. `change_disk` returns the disk of the next one.
    pub fn kill_process(&self, change_disk: impl FnOnce(&MemoryFileSystem) -> MemoryFileSystem) {
        self.node.send_replace(None);
        self.process.borrow().cancel();
        self.disk.replace_with(|disk| change_disk(disk));
        self.is_disk_failing.set(false);
    }

    /// Waits until the node runs, and sends it `request`. Returns `None` if it crashes meanwhile.
    pub async fn call_node<T>(&self, request: impl AsyncFnOnce(MemberNode) -> T) -> Option<T> {
        let node = self.node.subscribe().wait_for(Option::is_some).await.ok()?.clone()?;
        let process = self.process.borrow().clone();
        process.run_until_cancelled(request(node)).await.filter(|_| !process.is_cancelled())
    }
}

impl World {
    /// Keeps the node of `member` running. It fails if the node stops without an injected fault.
    pub async fn supervise_member(&self, member: &Member) -> Verdict {
        loop {
            let process = CancellationToken::new();
            member.process.replace(process.clone());
            let error = process.run_until_cancelled(self.run_node(member)).await;
            if let Some(error) = error.filter(|_| !process.is_cancelled()) {
                self.trace_event("member.stopped_by_disk", format_args!("{}: {error}", member.id));
                let is_expected =
                    member.is_disk_failing.get() && matches!(error, MemberError::Storage(_));
                require!(MemberStopped, is_expected, "member {}: {error}", member.id);
                member.kill_process(MemoryFileSystem::cut_power);
            }
            self.cluster.borrow().network.reset_connections(&member.bic);
            self.sleep_randomly(MAX_DOWNTIME_MS).await;
        }
    }

    /// Returns why the node stopped.
    async fn run_node(&self, member: &Member) -> MemberError {
        let key = derive_key(&member.bic);
        let mut environment = self.cluster.borrow_mut().create_environment(&member.disk.borrow());
        environment.wall_clock = self.create_wall_clock(&member.timing);
        environment.thread_delay = Some(self.create_thread_delay(&member.timing));
        let connector = self.cluster.borrow().create_connector(&member.bic, &key);
        let config = NodeConfig {
            network: self.cluster.borrow().config.clone(),
            data_directory: "/member".into(),
            funding: self.settings.funding_policies[member.id.to_index()].clone(),
            funding_rule: None,
        };
        let observer = Arc::new(MemberObserver::new(member.id, self.record.clone()));
        let mut start =
            Box::pin(MemberNode::start(config, key, environment, connector, Some(observer)));
        let start = std::future::poll_fn(|context| {
            run_on_host(&member.bic, || start.as_mut().poll(context))
        });
        match start.await {
            Ok(node) => {
                member.node.send_replace(Some(node.clone()));
                node.wait_for_failure().await
            }
            Err(error) => error,
        }
    }
}
