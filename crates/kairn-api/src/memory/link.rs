//! One direction between two hosts of a [`MemoryNetwork`].

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use rand::RngExt;
use tokio::{sync::mpsc, time::Instant};
use tonic::{Status, body::Body};

use super::{HostPair, MemoryNetwork};
use crate::server::KEEP_ALIVE_TIMEOUT;

/// The frames of one body that may be in transit. It stands for the flow-control window.
const WINDOW_FRAMES: usize = 256;
/// The largest data frame under a bandwidth limit.
const PACED_FRAME_BYTES: usize = 16 << 10;

/// A body's next frame, or `None` for its end, with the time at which it arrives.
type Packet = (Instant, Option<Result<Frame<Bytes>, Status>>);

#[derive(Clone)]
pub(super) struct Link {
    network: MemoryNetwork,
    hosts: Arc<HostPair>,
}

impl Link {
    pub fn new(network: &MemoryNetwork, from_host: &str, to_host: &str) -> Self {
        Self { network: network.clone(), hosts: Arc::new((from_host.into(), to_host.into())) }
    }

    /// Waits until something that is sent now has arrived.
    pub async fn transmit(&self) -> Result<(), Status> {
        self.wait_for_arrival(self.draw_arrival_time()).await
    }

    /// Returns `body` as the receiver sees it, and the future that sends it. If that future is
    /// dropped early, the receiver gets a reset after the frames already sent.
    pub fn transmit_body(&self, mut body: Body) -> (Body, impl Future<Output = ()> + use<>) {
        let (sender, receiver) = mpsc::channel::<Packet>(WINDOW_FRAMES);
        let link = self.clone();
        let sending = async move {
            let mut unsent = Bytes::new();
            loop {
                let frame = tokio::select! {
                    biased;
                    () = sender.closed() => return,
                    frame = link.read_paced_frame(&mut body, &mut unsent) => frame,
                };
                let is_last = !matches!(frame, Some(Ok(_)));
                if sender.send((link.draw_arrival_time(), frame)).await.is_err() || is_last {
                    return;
                }
            }
        };
        let frames = futures::stream::try_unfold(
            (self.clone(), receiver),
            |(link, mut receiver)| async move {
                let (arrival_time, frame) = receiver.recv().await.unwrap_or_else(|| {
                    (link.draw_arrival_time(), Some(Err(create_reset_status())))
                });
                link.wait_for_arrival(arrival_time).await?;
                Ok::<_, Status>(frame.transpose()?.map(|frame| (frame, (link, receiver))))
            },
        );
        (Body::new(StreamBody::new(frames)), sending)
    }

    /// Returns the next frame of `body`, within the bandwidth. `unsent` is the rest of a split frame.
    async fn read_paced_frame(
        &self,
        body: &mut Body,
        unsent: &mut Bytes,
    ) -> Option<Result<Frame<Bytes>, Status>> {
        if unsent.is_empty() {
            match body.frame().await? {
                Ok(frame) if frame.is_data() => *unsent = frame.into_data().ok()?,
                other => return Some(other),
            }
        }
        let Some(bytes_per_second) = self.network.state.lock().bytes_per_second else {
            return Some(Ok(Frame::data(std::mem::take(unsent))));
        };
        let data = unsent.split_to(unsent.len().min(PACED_FRAME_BYTES));
        tokio::time::sleep(Duration::from_secs(data.len() as u64) / bytes_per_second).await;
        Some(Ok(Frame::data(data)))
    }

    fn draw_arrival_time(&self) -> Instant {
        let state = &mut *self.network.state.lock();
        let range = state.link_delays.get(&self.hosts).unwrap_or(&state.default_delay);
        let delay: Duration = state.rng.random_range(range.clone());
        Instant::now() + delay
    }

    fn is_blocked(&self) -> bool {
        let state = self.network.state.lock();
        state.blocked_links.contains(&self.hosts)
            || state.isolated_hosts.contains(&self.hosts.0)
            || state.isolated_hosts.contains(&self.hosts.1)
    }

    async fn wait_for_arrival(&self, arrival_time: Instant) -> Result<(), Status> {
        if arrival_time > Instant::now() {
            tokio::time::sleep_until(arrival_time).await;
        }
        let deadline = Instant::now() + KEEP_ALIVE_TIMEOUT;
        loop {
            let change = self.network.link_changes.notified();
            if !self.is_blocked() {
                return Ok(());
            }
            let result = tokio::time::timeout_at(deadline, change).await;
            result.map_err(|_| Status::unavailable("connection timed out"))?;
        }
    }
}

pub(super) fn create_reset_status() -> Status {
    Status::unavailable("connection reset")
}
