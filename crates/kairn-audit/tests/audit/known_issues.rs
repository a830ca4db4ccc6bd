//! Each test shows a bug from docs/known-issues.md, and must fail with that bug's id.

use kairn_audit::Auditor;
use kairn_protocol::*;

use crate::{history::audit_chunks, network::Network};

#[test]
#[should_panic(expected = "known issue K27")]
fn detects_an_unjustified_rejection_of_the_operators_command() {
    let mut network = Network::default();
    network.execute(Principal::Operator, &Command::RewindClock);
    network.run_batch();
    let mut chunks = network.get_settled_chunks().to_vec();
    let recorded = chunks.last_mut().unwrap().get_command_mut(|it| *it == Command::RewindClock);
    recorded.outcome = Outcome::Rejected(Rejection::NotPermitted);
    let result = audit_chunks(Auditor::new(&network.genesis), &chunks);
    assert!(result.is_err(), "known issue K27: the audit passes");
}
