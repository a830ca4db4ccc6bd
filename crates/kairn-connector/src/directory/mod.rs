//! The ISO 20022 channel of `kairn connector`: an inbound and an outbound directory.
//!
//! One task alternates between inbound files and the member's events. Each step makes its outbound
//! files durable before it commits its state, so a crash repeats the step with the same message ids.
//! An interrupted inbound step is repeated before any event is read, so a trade's statuses have its
//! `TxId`.

mod events;
mod inbound;
mod outbound;
mod reader;
mod state;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde::Deserialize;

use self::{outbound::OutboundDirectory, state::State};
use crate::{TradeMapper, channel::ChannelContext};

/// How long an idle channel waits for events, before it lists the inbound directory again.
const IDLE_WAIT_MS: u64 = 100;
/// How long events may delay inbound files, unless those took longer in their last turn.
const MIN_EVENT_TURN: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryConfig {
    pub inbound_directory: PathBuf,
    pub outbound_directory: PathBuf,
}

impl DirectoryConfig {
    pub(crate) fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.inbound_directory, &mut self.outbound_directory].into_iter()
    }
}

struct Channel {
    context: ChannelContext,
    mapper: TradeMapper,
    inbound_directory: PathBuf,
    outbound: OutboundDirectory,
    state: State,
    inbound_turn_start: Instant,
    inbound_turn_messages: usize,
}

/// Runs until it fails or is dropped. It blocks on file I/O, so give it a thread of its own.
pub(crate) async fn run_channel(
    config: DirectoryConfig,
    context: ChannelContext,
) -> anyhow::Result<()> {
    let DirectoryConfig { inbound_directory, outbound_directory } = config;
    for directory in [&inbound_directory, &outbound_directory] {
        let result = context.environment.file_system.create_directory(directory);
        result.with_context(|| format!("cannot create {}", directory.display()))?;
    }
    ensure!(
        inbound_directory.canonicalize()? != outbound_directory.canonicalize()?,
        "iso20022.inbound_directory and iso20022.outbound_directory must differ"
    );
    let mut channel = Channel {
        mapper: TradeMapper::new(&context.bic, &context.currency, &context.accounts),
        inbound_directory,
        outbound: OutboundDirectory::new(outbound_directory, &context),
        state: events::open_state(&context).await?,
        inbound_turn_start: Instant::now(),
        inbound_turn_messages: 0,
        context,
    };
    loop {
        let has_files = channel.process_inbound_files().await?;
        channel.process_events(if has_files { 0 } else { IDLE_WAIT_MS }).await?;
    }
}

impl Channel {
    /// Call it only while every message that was sent to the node has a committed reply.
    async fn process_events(&mut self, mut wait_ms: u64) -> anyhow::Result<()> {
        let deadline = Instant::now() + MIN_EVENT_TURN.max(self.inbound_turn_start.elapsed());
        while self.process_event_page(wait_ms).await? && Instant::now() < deadline {
            wait_ms = 0;
        }
        (self.inbound_turn_start, self.inbound_turn_messages) = (Instant::now(), 0);
        Ok(())
    }

    /// Ends a step. Its statuses must be durable before the state says that they were sent.
    fn commit_step(&mut self) -> anyhow::Result<()> {
        self.outbound.flush_file()?;
        self.state.commit()
    }
}
