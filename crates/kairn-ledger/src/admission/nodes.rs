//! Each member's active node, and the rules that it implements.

use kairn_protocol::{Capability, MemberId, NodeId, NodeView, Rejection, ReplicaKey, Rules};

use super::{Admission, signers::MemberNode};
use crate::member_table::iter_member_ids;

impl Admission {
    /// `is_funding_enabled` comes from [`crate::Settlement::get_funding_switch`].
    pub fn get_node(&self, member: MemberId, is_funding_enabled: Option<bool>) -> NodeView {
        let MemberNode { id, is_promoted, reported_rules } =
            self.nodes.get(&member).copied().unwrap_or_default();
        let epoch = self.get_active_epoch(member);
        NodeView { epoch, node: id, is_promoted, is_funding_enabled, reported_rules }
    }

    /// A replica without rules 4 rejects a member's report, so all others must do the same.
    pub(super) fn accepts_member_reports(&self) -> bool {
        let has_reports = |rules: Rules| rules.has(Capability::MemberRulesReports);
        let get_rules =
            |replica: &ReplicaKey| self.directory.get_reported_rules(replica.id).map(Rules::new);
        has_reports(self.get_active_rules())
            || self
                .directory
                .list_replica_keys()
                .iter()
                .all(|it| get_rules(it).is_some_and(has_reports))
    }

    pub(super) fn report_member_rules(
        &mut self,
        member: MemberId,
        version: u32,
    ) -> Result<(), Rejection> {
        if !self.accepts_member_reports() {
            return Err(Rejection::NotPermitted);
        }
        if !Rules::new(version).includes(Rules::FIRST) {
            return Err(Rejection::Invalid("rules versions start at 1".to_owned()));
        }
        self.nodes.entry(member).or_default().reported_rules = version;
        Ok(())
    }

    /// The epoch itself begins when the claim's sequence is stored.
    pub(super) fn set_active_node(&mut self, member: MemberId, id: NodeId, is_promoted: bool) {
        let node = self.nodes.entry(member).or_default();
        (node.id, node.is_promoted) = (Some(id), is_promoted);
    }

    /// Returns a member for which the activation of `version` must wait.
    pub(super) fn find_outdated_member(&self, version: u32) -> Option<MemberId> {
        let rules = Rules::new(version);
        // Members switch to ordered streams at the activation, so they cannot report those rules before it.
        if !rules.has(Capability::MemberRulesReports)
            || rules.has(Capability::OrderedStreams)
            || self.get_active_rules().includes(rules)
        {
            return None;
        }
        iter_member_ids().take(self.directory.member_count()).find(|member| {
            !self.directory.is_suspended(*member)
                && self.nodes.get(member).is_none_or(|node| node.reported_rules < version)
        })
    }
}
