//! Records what one member's back office sends to its node, and what the node reports.

use std::sync::Arc;

use kairn_member::{FundingRule, MemberNode, Observer, SettledBatch};
use kairn_protocol::{
    Command, FundingCall, LogIndex, MemberId, Receipt, Rejection, TradeAck, TradeId, TradeTerms,
};

use crate::verification::{
    Exchange, RecordSink,
    record::{hash_call, hash_statement},
};

/// It outlives the node's crashes. A restarted node repeats events, and each repeat is checked too.
#[derive(Clone)]
pub struct MemberRecorder {
    member: MemberId,
    sink: Arc<dyn RecordSink>,
}

impl MemberRecorder {
    pub fn new(member: MemberId, sink: Arc<dyn RecordSink>) -> Self {
        Self { member, sink }
    }

    /// Returns a rule that decides as `rule` does, and records each decision.
    pub fn wrap_funding_rule(&self, rule: FundingRule) -> FundingRule {
        let sink = self.sink.clone();
        Arc::new(move |member, call| {
            rule(member, call).inspect(|decision| {
                sink.record_event(Exchange::FundingDecision {
                    member,
                    batch_id: call.batch_id,
                    cash_cap: decision.cash_cap,
                    delivery_caps: decision.delivery_caps.clone(),
                });
            })
        })
    }

    /// Records `trades`, which were due at the Unix time `start_us` and have just been answered.
    pub fn record_trades(
        &self,
        start_us: u64,
        trades: Vec<(TradeId, TradeTerms)>,
        acks: Vec<TradeAck>,
    ) {
        let (member, answer) = (self.member, Ok(acks));
        let exchange = Exchange::Trades { member, replica: None, is_repeat: false, trades, answer };
        self.sink.record_exchange(start_us, exchange);
    }

    pub fn record_command(&self, command: &Command, answer: Result<Receipt, Rejection>) {
        let (member, command) = (Some(self.member), Box::new(command.clone()));
        self.sink.record_event(Exchange::Command { member, command, answer: Ok(answer) });
    }

    /// Records the books of `node`, and that the member will send nothing more.
    pub async fn record_end(&self, node: &MemberNode) {
        let (member, network_id) = (self.member, node.client().network_id());
        let (last_settled, holdings) =
            node.read_books(|books| (books.settled_batch(), books.compute_holdings())).await;
        self.sink.record_event(Exchange::Books { member, last_settled, holdings });
        self.sink.record_event(Exchange::MemberFinished { member, network_id });
    }
}

impl Observer for MemberRecorder {
    fn on_funding_called(&self, _: LogIndex, call: &FundingCall) {
        let (member, batch_id, checksum) = (self.member, call.batch_id, hash_call(call));
        self.sink.record_event(Exchange::Called { member, batch_id, checksum });
    }

    fn on_settled(&self, _: LogIndex, batch: &SettledBatch<'_>) {
        let (batch_id, checksum) = (batch.statement.batch_id, hash_statement(batch.certified));
        self.sink.record_event(Exchange::Booked { member: self.member, batch_id, checksum });
    }
}
