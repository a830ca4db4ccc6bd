//! What only the history of rules 1 to 5, and the files of release 0.6.0, need.

mod call_form;
mod carried;
mod carried_record;
mod checkpoint;
mod commands;
mod requests;

pub use self::{
    call_form::get_carried,
    carried_record::CarriedRecord,
    checkpoint::CheckpointFormat2,
    requests::{FinishedRequest, POLICY_HOLD_KEY, to_final_result},
};
pub(crate) use self::{carried_record::CarriedRecorder, requests::EarlyRequests};
