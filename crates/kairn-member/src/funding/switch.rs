//! Whether the node answers funding calls.
//!
//! A file keeps the setting across a restart, and the member's stream across a lost or old disk. The
//! node answers only while both allow it, and confirms a setting only once both have it.

use std::{sync::Arc, time::Duration};

use kairn_protocol::Command;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    MemberError,
    context::{Context, Progress},
    disk::{Disk, ValueFile},
};

/// The time that the stream has to show a report, before a stop is reported again.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

fn get_switch_file() -> ValueFile {
    ValueFile::new("funding-switch", b"KAIRNMFS")
}

#[derive(Clone, Copy)]
struct Setting {
    is_enabled: bool,
    /// The number of requests since the start.
    revision: u64,
}

pub(crate) struct FundingSwitch {
    setting: watch::Sender<Setting>,
    recorded_revision: watch::Sender<u64>,
    write_lock: Mutex<()>,
}

impl FundingSwitch {
    pub fn load(disk: &Disk) -> Result<Arc<Self>, MemberError> {
        let is_enabled = disk.read(&get_switch_file())?.unwrap_or(true);
        Ok(Arc::new(Self {
            setting: watch::Sender::new(Setting { is_enabled, revision: 0 }),
            recorded_revision: watch::Sender::new(0),
            write_lock: Mutex::new(()),
        }))
    }

    pub fn is_enabled(&self) -> bool {
        self.setting.borrow().is_enabled
    }

    /// Returns once the file and the network have this setting, or a later one.
    pub async fn set_enabled(
        self: &Arc<Self>,
        context: &Context,
        is_enabled: bool,
    ) -> Result<(), MemberError> {
        self.setting.send_modify(|setting| {
            *setting = Setting { is_enabled, revision: setting.revision + 1 }
        });
        let revision = self.setting.borrow().revision;
        context.funding_changed.notify_one();
        let switch = self.clone();
        let save = move |disk: &Disk| {
            let _guard = switch.write_lock.lock();
            disk.write(&get_switch_file(), &switch.is_enabled())
        };
        context.disk.run(save).await?;
        let mut recorded_revision = self.recorded_revision.subscribe();
        let recorded = recorded_revision.wait_for(|recorded| *recorded >= revision).await;
        recorded.map(drop).map_err(|_| MemberError::Stopped)
    }

    /// Reports each request, one at a time, since the ledger may apply concurrent commands in any
    /// order. It also reports a stop that the stream lacks, as after a restart.
    pub async fn report_settings(
        self: Arc<Self>,
        context: Arc<Context>,
    ) -> Result<(), MemberError> {
        let mut settings = self.setting.subscribe();
        let mut reported = Setting { revision: 0, ..*settings.borrow() };
        loop {
            let stop_missing = async {
                tokio::time::sleep(REPORT_INTERVAL).await;
                let is_enabled = |it: &Progress| it.is_current() && it.is_funding_enabled;
                context.wait_for_progress(is_enabled).await;
            };
            tokio::select! {
                biased;
                _ = settings.wait_for(|setting| setting.revision > reported.revision) => {}
                () = stop_missing, if !reported.is_enabled => {}
            }
            reported = *settings.borrow();
            let command = Command::ReportFundingEnabled { is_enabled: reported.is_enabled };
            context.execute_command(command, None, false).await?;
            self.recorded_revision.send_replace(reported.revision);
        }
    }
}
