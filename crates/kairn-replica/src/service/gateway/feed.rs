//! Sends one gateway the sealed pages of all its members' subscriptions.

use std::{collections::BTreeMap, sync::Arc};

use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream, SelectAll},
};
use kairn_api::SealContext;
use kairn_gateway::link::{
    FeedCommand, MAX_MEMBER_SUBSCRIPTIONS, Subscription,
    proto::{FeedPage, FeedRequest},
};
use kairn_protocol::{PublicKey, decode, limits::MAX_MEMBERS};
use tokio::{sync::watch, time::Instant};
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::{Status, Streaming};

use crate::{
    node::Node,
    relay::get_pair_key,
    service::{
        ResponseStream,
        access::{Access, CallLimits},
        errors::to_invalid_argument,
        subscribe,
    },
};

const MAX_SUBSCRIPTIONS: usize = MAX_MEMBERS * MAX_MEMBER_SUBSCRIPTIONS;

struct Feed {
    access: Access,
    shared: Arc<Shared>,
    requests: Streaming<FeedRequest>,
    /// Each subscription's byte limit. Removing an item ends its pages.
    subscriptions: BTreeMap<u64, (watch::Sender<u64>, DropGuard)>,
    pages: SelectAll<BoxStream<'static, FeedPage>>,
}

struct Shared {
    node: Arc<Node>,
    gateway_key: PublicKey,
    /// Its own, so that a gateway cannot use up a member's direct calls.
    limits: CallLimits,
    /// All subscriptions flush together, so that their pages share packets.
    flush_origin: Instant,
}

pub(super) fn open_feed(
    access: Access,
    requests: Streaming<FeedRequest>,
) -> ResponseStream<FeedPage> {
    let shared = Arc::new(Shared {
        node: access.node.clone(),
        gateway_key: access.key,
        limits: CallLimits::default(),
        flush_origin: Instant::now(),
    });
    let (subscriptions, pages) = Default::default();
    let feed = Box::new(Feed { access, shared, requests, subscriptions, pages });
    let pages = stream::try_unfold(feed, async |mut feed| {
        Ok(feed.wait_for_page().await?.map(|page| (page, feed)))
    });
    pages.boxed()
}

impl Feed {
    async fn wait_for_page(&mut self) -> Result<Option<FeedPage>, Status> {
        loop {
            tokio::select! {
                biased;
                request = self.requests.message() => match request? {
                    Some(request) => self.handle_request(request)?,
                    None => return Ok(None),
                },
                Some(page) = self.pages.next() => {
                    // The whole call fails if the replica stops serving. The gateway then moves the
                    // subscriptions to another, and no member sees an error.
                    return self.access.check_current().map(|()| Some(page));
                }
            }
        }
    }

    fn handle_request(&mut self, request: FeedRequest) -> Result<(), Status> {
        let id = request.subscription;
        match decode(&request.command).map_err(to_invalid_argument)? {
            FeedCommand::Open { .. }
                if self.pages.len() >= MAX_SUBSCRIPTIONS
                    || self.subscriptions.len() >= MAX_SUBSCRIPTIONS =>
            {
                return Err(to_invalid_argument(format!(
                    "{MAX_SUBSCRIPTIONS} subscriptions are open"
                )));
            }
            FeedCommand::Open { subscription, byte_limit } => {
                let ((sender, byte_limit), end) =
                    (watch::channel(byte_limit), CancellationToken::new());
                self.subscriptions.insert(id, (sender, end.clone().drop_guard()));
                let pages = open_subscription(self.shared.clone(), *subscription, byte_limit);
                let pages = pages.try_flatten_stream().map(move |result| {
                    let to_page = |status: Status| FeedPage {
                        error: Some(status.message().to_owned()),
                        ..FeedPage::default()
                    };
                    FeedPage { subscription: id, ..result.unwrap_or_else(to_page) }
                });
                self.pages.push(pages.take_until(end.cancelled_owned()).boxed());
            }
            FeedCommand::Extend { byte_limit } => {
                self.subscriptions.get(&id).map(|(limit, _)| limit.send_replace(byte_limit));
            }
            FeedCommand::Close => drop(self.subscriptions.remove(&id)),
        }
        Ok(())
    }
}

async fn open_subscription(
    shared: Arc<Shared>,
    subscription: Subscription,
    byte_limit: watch::Receiver<u64>,
) -> Result<ResponseStream<FeedPage>, Status> {
    let Subscription { member_key, grant, stream, after_index } = subscription;
    let node = shared.node.clone();
    let is_granted = grant.verify(node.network_id, shared.gateway_key, member_key);
    let key = is_granted.then(|| get_pair_key(&node, member_key)).flatten();
    let key = key.ok_or_else(|| Status::permission_denied("the grant is not for this gateway"))?;
    let access = Access::authenticate(&node, &shared.limits, member_key).await?;
    let pages = subscribe::open_stream(access, stream, after_index, shared.flush_origin)?;
    let state = (node, key, pages, byte_limit, after_index, 0);
    let sealed_pages = stream::try_unfold(state, move |mut state| async move {
        let (node, key, pages, byte_limit, cursor, sent_bytes) = &mut state;
        let is_open = byte_limit.wait_for(|limit| *sent_bytes < *limit).await.is_ok();
        let Some(page) = pages.next().await.filter(|_| is_open).transpose()? else {
            return Ok(None);
        };
        let through_index = page.through_index;
        let after_index = std::mem::replace(cursor, through_index);
        let (nonce, history_epoch) = (grant.nonce, node.progress.pipeline.borrow().history_epoch);
        let context =
            SealContext::Page { nonce, stream, after_index, through_index, history_epoch };
        let sealed_frames = key.seal_message(context, page.frames.into());
        *sent_bytes += sealed_frames.len() as u64;
        let page = FeedPage {
            through_index,
            history_epoch: history_epoch.0,
            sealed_frames: sealed_frames.into(),
            ..FeedPage::default()
        };
        Ok(Some((page, state)))
    });
    Ok(sealed_pages.boxed())
}
