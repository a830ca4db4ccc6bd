//! Resolves host names without the runtime's blocking pool.
//!
//! A lookup cannot be cancelled, and takes many seconds while a name server is down. So each name has
//! at most one, on its own thread, and its result serves later connections too. An old address is
//! harmless, because TLS pins the server's key.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// A lookup that is slower than this does not delay a connection to the last known addresses.
const FRESH_RESULT_TIMEOUT: Duration = Duration::from_millis(200);

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct Record {
    /// The result of the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// When the lookup in progress started.
    lookup_start: Option<Instant>,
}

struct Resolver {
    lookup: Arc<Lookup>,
    records: Mutex<BTreeMap<String, watch::Sender<Record>>>,
}

/// Returns the socket addresses of `address`, which has the form `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| Resolver {
        lookup: Arc::new(|address| address.to_socket_addrs().map(Vec::from_iter)),
        records: Mutex::default(),
    });
    match address.parse() {
        Ok(socket_address) => Ok(vec![socket_address]),
        Err(_) => RESOLVER.resolve(address).await,
    }
}

impl Resolver {
    async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let (mut record, lookup_start) = self.start_lookup(address)?;
        let has_addresses = !record.borrow().addresses.is_empty();
        let lookup_end =
            async { drop(record.wait_for(|it| it.lookup_start != Some(lookup_start)).await) };
        if has_addresses {
            timeout_at(lookup_start + FRESH_RESULT_TIMEOUT, lookup_end).await.ok();
        } else {
            lookup_end.await;
        }
        let Record { addresses, last_error, .. } = &*record.borrow();
        if addresses.is_empty() {
            Err(io::Error::other(last_error.clone()))
        } else {
            Ok(addresses.clone())
        }
    }

    /// Starts a lookup unless one is in progress, and returns its record and its start.
    fn start_lookup(&self, address: &str) -> io::Result<(watch::Receiver<Record>, Instant)> {
        let mut records = self.records.lock();
        let record = records.entry(address.to_owned()).or_default();
        if let Some(start) = record.borrow().lookup_start {
            return Ok((record.subscribe(), start));
        }
        let start = Instant::now();
        record.send_modify(|record| record.lookup_start = Some(start));
        let (lookup, address, sender) = (self.lookup.clone(), address.to_owned(), record.clone());
        let run_lookup = move || {
            let result = lookup(&address);
            sender.send_modify(|record| {
                record.lookup_start = None;
                match result {
                    Ok(addresses) => record.addresses = addresses,
                    Err(error) => record.last_error = error.to_string(),
                }
            });
        };
        let thread = std::thread::Builder::new().name("resolver".to_owned()).spawn(run_lookup);
        thread.inspect_err(|_| record.send_modify(|record| record.lookup_start = None))?;
        Ok((record.subscribe(), start))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    };

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn slow_name_has_one_lookup_whose_result_outlasts_its_callers() {
        let (results, receiver) = mpsc::channel();
        let (receiver, lookup_count) = (Mutex::new(receiver), Arc::new(AtomicUsize::new(0)));
        let counter = lookup_count.clone();
        let lookup = Arc::new(move |_: &str| {
            counter.fetch_add(1, SeqCst);
            receiver.lock().recv().map_err(io::Error::other)
        });
        let resolver = Resolver { lookup, records: Mutex::default() };
        for _ in 0..100 {
            assert!(resolver.resolve("host:1").now_or_never().is_none());
        }
        let mut record = resolver.records.lock()["host:1"].subscribe();
        let expected = vec![SocketAddr::from(([127, 0, 0, 1], 1))];
        results.send(expected.clone()).unwrap();
        drop(record.wait_for(|record| record.lookup_start.is_none()).await);
        assert_eq!(lookup_count.load(SeqCst), 1);

        // The next lookup hangs, and then fails.
        let result =
            tokio::time::timeout(Duration::from_secs(60), resolver.resolve("host:1")).await;
        assert_eq!(result.expect("the connection waited for the lookup").unwrap(), expected);
        drop(results);
        assert_eq!(resolver.resolve("host:1").await.unwrap(), expected);
        resolver.resolve("other:1").await.unwrap_err();
    }
}
