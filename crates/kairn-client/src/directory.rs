//! The names of members and assets, and their ids.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use hashbrown::HashMap;
use kairn_protocol::{AssetId, DirectoryView, IssuerId, MemberId, Parameters, find_by_bic};
use parking_lot::RwLock;

use crate::{Client, ClientError};

/// An append-only list of names, with the index of each.
#[derive(Clone, Debug, Default)]
struct Names {
    names: Vec<Box<str>>,
    indexes: HashMap<Box<str>, u32>,
}

impl Names {
    fn push_name(&mut self, name: &str) {
        self.indexes.insert(name.into(), self.names.len() as u32);
        self.names.push(name.into());
    }

    fn get_name(&self, index: usize) -> Option<&str> {
        self.names.get(index).map(|name| &**name)
    }
}

/// The ledger's directory at one time. Within a history epoch, names and ids are permanent, so an
/// old directory is never wrong about one, but may lack it.
#[derive(Clone, Debug, Default)]
pub struct Directory {
    members: Arc<Names>,
    /// Indexed by asset id, as is `issuers`: the currency, then the ISINs.
    assets: Arc<Names>,
    issuers: Arc<Vec<IssuerId>>,
    suspended_members: Vec<MemberId>,
    parameters: Parameters,
}

impl Directory {
    /// `bic` may have the branch code `XXX`, or omit it.
    pub fn find_member(&self, bic: &str) -> Option<MemberId> {
        find_by_bic(bic, |name| self.members.indexes.get(name)).map(|index| MemberId(*index as u16))
    }

    pub fn find_instrument(&self, isin: &str) -> Option<AssetId> {
        self.find_asset(isin).filter(|asset| *asset != AssetId::CASH)
    }

    /// `name` is an ISIN or the currency code.
    pub fn find_asset(&self, name: &str) -> Option<AssetId> {
        self.assets.indexes.get(name).copied().map(AssetId)
    }

    pub fn get_bic(&self, member: MemberId) -> Option<&str> {
        self.members.get_name(member.to_index())
    }

    /// Returns the ISIN or the currency code.
    pub fn get_asset_name(&self, asset: AssetId) -> Option<&str> {
        self.assets.get_name(asset.to_index())
    }

    pub fn get_issuer(&self, asset: AssetId) -> Option<IssuerId> {
        self.issuers.get(asset.to_index()).copied()
    }

    pub fn member_count(&self) -> usize {
        self.members.names.len()
    }

    pub fn instrument_count(&self) -> usize {
        self.issuers.len().saturating_sub(1)
    }

    pub fn is_suspended(&self, member: MemberId) -> bool {
        self.suspended_members.contains(&member)
    }

    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the view for [`DirectoryCache::from_view`]. It lists no replica.
    pub fn to_view(&self) -> DirectoryView {
        let assets = self.assets.names.iter().zip(self.issuers.iter());
        DirectoryView {
            bics: self.members.names.iter().map(|bic| bic.to_string()).collect(),
            instruments: assets.skip(1).map(|(isin, issuer)| (isin.to_string(), *issuer)).collect(),
            suspended_members: self.suspended_members.clone(),
            replicas: Vec::new(),
            parameters: self.parameters.clone(),
        }
    }

    /// Appends the names of `view`. The lists are copied only if they grow.
    fn extend_with_view(&mut self, currency: &str, view: DirectoryView) {
        let cash = self.issuers.is_empty().then(|| (currency.to_owned(), IssuerId::CENTRAL_BANK));
        for (name, issuer) in cash.into_iter().chain(view.instruments) {
            Arc::make_mut(&mut self.assets).push_name(&name);
            Arc::make_mut(&mut self.issuers).push(issuer);
        }
        view.bics.iter().for_each(|bic| Arc::make_mut(&mut self.members).push_name(bic));
        self.suspended_members = view.suspended_members;
        self.parameters = view.parameters;
    }
}

/// The newest [`Directory`] of one network. All clients of a process can share one cache.
#[derive(Debug, Default)]
pub struct DirectoryCache {
    current: RwLock<Arc<Directory>>,
    /// The number of queries started.
    query_count: AtomicU64,
    /// Held during a query. It holds the ordinal of the last one that succeeded.
    last_successful_query: tokio::sync::Mutex<u64>,
}

impl DirectoryCache {
    /// Returns a cache that starts with the names of a whole `view`.
    pub fn from_view(currency: &str, view: DirectoryView) -> Self {
        let mut directory = Directory::default();
        directory.extend_with_view(currency, view);
        Self { current: RwLock::new(Arc::new(directory)), ..Self::default() }
    }

    /// Returns the directory without I/O. It is empty before the first refresh.
    pub fn get(&self) -> Arc<Directory> {
        self.current.read().clone()
    }

    /// Returns a directory with everything that was applied before this call. It fetches only new
    /// names, and concurrent callers share a query.
    pub async fn refresh(&self, client: &Client) -> Result<Arc<Directory>, ClientError> {
        let earlier_query_count = self.query_count.load(Ordering::SeqCst);
        let refresh = async {
            let mut last_successful_query = self.last_successful_query.lock().await;
            if *last_successful_query <= earlier_query_count {
                let ordinal = self.query_count.fetch_add(1, Ordering::SeqCst) + 1;
                let mut directory = Directory::clone(&self.get());
                let [first_member, first_instrument] =
                    [directory.member_count(), directory.instrument_count()].map(|it| it as u32);
                let view = client.get_directory(first_member, first_instrument).await?;
                directory.extend_with_view(&client.shared.currency, view);
                *self.current.write() = Arc::new(directory);
                *last_successful_query = ordinal;
            }
            Ok(self.get())
        };
        // Without a limit, an outage would cost each waiting caller the timeouts of all before it.
        let limit = client.timeout.saturating_mul(2);
        tokio::time::timeout(limit, refresh).await.unwrap_or_else(|_| {
            Err(ClientError::Unavailable { cause: format!("no directory within {limit:?}") })
        })
    }
}
