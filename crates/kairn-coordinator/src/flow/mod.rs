//! The leader's side of flow control. `journal/flow-control.md` has the reasons.
//!
//! Commands wait in an [`OrderedQueue`], which feeds a [`TieredQueue`]. They enter the log while the [`Windows`] have room, which the
//! replicas' [`ProgressReport`]s free, and while the collecting batch is within its allowance.
//! Safety depends on none of this.

mod batch_limit;
mod expected_matches;
mod fair_queue;
mod ordered_queue;
mod progress;
mod tiered_queue;
mod windows;

pub use self::{
    batch_limit::{
        compute_batch_limit, compute_pacing_budget, fit_batch_to_backlog, fit_batch_to_memory,
        fit_unsettled_to_memory,
    },
    expected_matches::ExpectedMatches,
    fair_queue::{FairQueue, FlowId},
    ordered_queue::OrderedQueue,
    progress::{NetworkProgress, ProgressReport, StageIndexes},
    tiered_queue::{StreamItem, TieredQueue},
    windows::{Credit, EntryBytes, Windows},
};
