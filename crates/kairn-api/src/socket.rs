//! Opens and configures the TCP connections between nodes.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{net::TcpStream, time::timeout};

/// An address that has not answered after this long may drop packets, so the next is tried beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The kernel's default is 200 ms, which one lost funding call would add to a batch's finality. A peer
/// without this option delays its ACKs by 40 ms, so a shorter timeout would repeat segments needlessly.
#[cfg(target_os = "linux")]
const MIN_RETRANSMISSION_TIMEOUT_US: libc::c_int = 50_000;
/// Linux has this option from version 6.15.
#[cfg(target_os = "linux")]
const TCP_RTO_MIN_US: libc::c_int = 45;

/// Makes `stream` send at once, and repeat a lost segment early where the kernel allows it.
pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    // SAFETY: the descriptor is open, and the pointer and the length describe one `c_int`. A failure
    // affects latency only.
    unsafe {
        let (descriptor, value) =
            (std::os::fd::AsRawFd::as_raw_fd(stream), MIN_RETRANSMISSION_TIMEOUT_US);
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        libc::setsockopt(descriptor, libc::IPPROTO_TCP, TCP_RTO_MIN_US, pointer, length);
    }
    stream.set_nodelay(true)
}

/// Returns the first connection to any of `addresses`, or the last error.
pub(crate) async fn connect_stream(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let stream = race_attempts(addresses.iter().map(TcpStream::connect)).await?;
    configure_stream(&stream).map(|()| stream)
}

/// Starts each of `attempts` when an earlier one has failed, or [`ATTEMPT_DELAY`] after the last start.
async fn race_attempts<T>(
    attempts: impl Iterator<Item = impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let (mut attempts, mut running) = (attempts.fuse(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        running.extend(attempts.next());
        match timeout(ATTEMPT_DELAY, running.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Each attempt has its duration in milliseconds, and whether it succeeds. Returns the index of the
    /// chosen one, and the milliseconds until the result.
    async fn run_attempts(attempts: &[(u64, bool)]) -> (Option<usize>, u128) {
        let start = Instant::now();
        let attempts =
            attempts.iter().enumerate().map(async |(index, (duration_ms, is_success))| {
                sleep(Duration::from_millis(*duration_ms)).await;
                is_success.then_some(index).ok_or(io::ErrorKind::ConnectionRefused.into())
            });
        (race_attempts(attempts).await.ok(), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn silent_or_refusing_address_does_not_hide_the_next() {
        assert_eq!(run_attempts(&[(60_000, false), (10, true)]).await, (Some(1), 260));
        assert_eq!(run_attempts(&[(1, false), (10, true)]).await, (Some(1), 11));
        assert_eq!(run_attempts(&[(600, true), (1, false)]).await, (Some(0), 600));
        assert_eq!(run_attempts(&[(1, false), (1, false)]).await, (None, 2));
        assert_eq!(run_attempts(&[]).await, (None, 0));
    }
}
