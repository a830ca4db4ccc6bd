//! What a process with an API keeps across its nodes, and how it takes trades before a node has reached the network.

use std::{path::PathBuf, sync::Arc, time::Duration};

use kairn_client::{Client, Directory, DirectoryCache};
use kairn_outbox::RequestOrder;
use kairn_platform::Environment;
use kairn_protocol::{DirectoryView, HistoryEpochId, MemberId, NetworkId};
use parking_lot::Mutex;

use crate::{
    MemberError,
    activation::ActivationProblem,
    archive::ignore_corruption,
    context::Context,
    disk::{Disk, ValueFile},
    funding::EarlyStop,
    last_run::read_last_epoch,
    outbox::Outbox,
    role::expects_active_role,
};

const NAMES_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What is needed to queue trades, and to list them.
#[derive(Clone)]
pub struct TradeIntake {
    pub member: MemberId,
    /// The newest known names. Until the node has reached the network, they are those of its last run.
    pub directory: Arc<Directory>,
    pub outbox: Arc<Outbox>,
}

type IntakeParts = (MemberId, Arc<DirectoryCache>, Arc<Outbox>);

/// It outlives the node, which a key rotation replaces.
pub struct NodeHost {
    pub order: Arc<RequestOrder>,
    pub early_stop: Arc<EarlyStop>,
    pub activation_problem: ActivationProblem,
    intake: Mutex<Option<IntakeParts>>,
    /// Set once the first start has opened the stored intake, or found none.
    is_directory_read: tokio::sync::SetOnce<()>,
}

impl NodeHost {
    pub fn new(environment: Environment, data_directory: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            order: RequestOrder::new(environment.generate_u64()),
            early_stop: EarlyStop::new(environment, data_directory),
            activation_problem: Mutex::default(),
            intake: Mutex::default(),
            is_directory_read: Default::default(),
        })
    }

    /// It is present while a node runs, and while one starts on a directory that was active in its last run.
    pub fn get_intake(&self) -> Option<TradeIntake> {
        let (member, directory, outbox) = self.intake.lock().clone()?;
        Some(TradeIntake { member, directory: directory.get(), outbox })
    }

    /// Returns once [`Self::get_intake`] no longer depends on a read of the data directory.
    pub async fn wait_for_stored_intake(&self) {
        self.is_directory_read.wait().await;
    }

    pub(crate) fn mark_directory_read(&self) {
        _ = self.is_directory_read.set(());
    }

    pub(crate) fn open_intake(
        self: &Arc<Self>,
        member: MemberId,
        directory: Arc<DirectoryCache>,
        outbox: Arc<Outbox>,
    ) -> OpenIntake {
        *self.intake.lock() = Some((member, directory, outbox.clone()));
        OpenIntake { host: self.clone(), outbox }
    }

    /// Opens the intake without the network, if the directory has everything that this needs. Also returns the
    /// history epoch of its names.
    pub(crate) async fn open_stored_intake(
        self: &Arc<Self>,
        disk: &Arc<Disk>,
        client: &Client,
        (currency, is_standby): (&str, bool),
    ) -> Result<Option<(OpenIntake, HistoryEpochId)>, MemberError> {
        let read_names = move |disk: &Disk| match expects_active_role(disk, is_standby)? {
            true => ignore_corruption(disk.read::<StoredNames>(&get_names_file())),
            false => Ok(None),
        };
        let names = disk.run(read_names).await?.filter(|it| it.0 == client.network_id());
        let Some((_, member, history_epoch, view)) = names else { return Ok(None) };
        let last_epoch = disk.run(read_last_epoch).await?;
        let outbox = Outbox::open(disk, client, (member, last_epoch), self.order.clone()).await?;
        let directory = Arc::new(DirectoryCache::from_view(currency, view));
        Ok(Some((self.open_intake(member, directory, outbox), history_epoch)))
    }
}

/// Dropping it stops the outbox, and closes the host's intake.
pub(crate) struct OpenIntake {
    host: Arc<NodeHost>,
    pub outbox: Arc<Outbox>,
}

impl OpenIntake {
    pub fn replace_directory(&self, directory: Arc<DirectoryCache>) {
        self.host.intake.lock().iter_mut().for_each(|intake| intake.1 = directory.clone());
    }
}

impl Drop for OpenIntake {
    fn drop(&mut self) {
        self.host.intake.lock().take_if(|intake| Arc::ptr_eq(&intake.2, &self.outbox));
        self.outbox.stop();
    }
}

type StoredNames = (NetworkId, MemberId, HistoryEpochId, DirectoryView);

fn get_names_file() -> ValueFile {
    ValueFile::new("names", b"KAIRNMNA")
}

/// Stores the node's names for [`NodeHost::open_stored_intake`], and returns how many there are.
pub(crate) async fn store_names(context: &Context) -> Result<usize, MemberError> {
    let Context { member, history_epoch, .. } = *context;
    let (network_id, directory) = (context.client.network_id(), context.directory.get());
    let store = move |disk: &Disk| {
        let names: StoredNames = (network_id, member, history_epoch, directory.to_view());
        disk.write(&get_names_file(), &names).map(|()| count_names(&directory))
    };
    context.disk.run(store).await
}

fn count_names(directory: &Directory) -> usize {
    directory.member_count() + directory.instrument_count()
}

/// `stored_count` is the result of [`store_names`].
pub(crate) async fn store_new_names(
    context: Arc<Context>,
    mut stored_count: usize,
) -> Result<(), MemberError> {
    loop {
        tokio::time::sleep(NAMES_CHECK_INTERVAL).await;
        if count_names(&context.directory.get()) > stored_count {
            stored_count = store_names(&context).await?;
        }
    }
}
