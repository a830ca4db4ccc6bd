"""The promises of the brief and the user documentation, and the tally of their checks."""

from collections import Counter, defaultdict

PROMISES = {
    "TradeDurability": "An acknowledged trade keeps its batch, number and terms; none is invented.",
    "ExactlyOnce": "A trade is accepted once, is in one batch at a time, and ends once.",
    "Outbox": "A queued trade reaches the ledger after a crash, without another submission.",
    "Rejections": "A trade, hold or cancellation is rejected only for a documented reason.",
    "Quotas": "A quota delays only the new trades that exceed it, and no conflict's hold.",
    "Agreements": "No trade binds a member without its agreement.",
    "Suspension": "No trade of a suspended member is accepted or settles.",
    "FrozenPositions": "Positions are the net of the batch, sum to zero, and never change.",
    "Atomicity": "Transfers are the net of the settled trades, with both sides, and at most k - 1.",
    "OrderedFinality": "Batches settle in order, three in flight, in one chain of majorities.",
    "Exclusion": "At most 17 rounds, and only an excluded member's trades roll for lack of cover.",
    "Liveness": "Once faults and shortages end, every trade settles or is cancelled.",
    "Balances": "No balance is negative, and each that is read follows from the events.",
    "Conservation": "Each supply is the sum of the balances, and issuers see each movement once.",
    "Authorisation": "No debit exceeds the batch cap plus the undrawn standing cap.",
    "DailyLimit": "Automatic payments stay within the daily limit, also across takeovers.",
    "FundingStop": "Nothing is debited from a confirmed stop of funding until the resumption.",
    "CommandsOnce": "A key or deposit reference applies once, and repeats get the first result.",
    "Holds": "A trade that a command or a conflict holds does not settle before its release.",
    "Cancellation": "A cancellation needs consent, and a complete one is final.",
    "Matching": "Under a matched agreement, a trade settles only after both submissions.",
    "Order": "One request's new trades keep their order, and a delayed row undoes no release.",
    "Dates": "No trade settles before its date opens, also while clocks are wrong.",
    "Calendar": "A day has one last batch, and nothing settles from then until the opening.",
    "Sweep": "A day's last batch withdraws exactly the cash above the member's threshold.",
    "Kinds": "A free delivery or a payment settles only after the debited party's submission.",
    "Successors": "A trade settles only in a later batch than all of its predecessor.",
    "Splits": "Only the seller splits a trade, once, into two children with its exact totals.",
    "Projection": "The projected nets, shortfall and surplus are exact, and not stale.",
    "Defaults": "A defaulter cannot withdraw, and only its counterparty cancels alone.",
    "Servicing": "A blocked bond settles nothing, pays its holders once, and is then retired.",
    "Quorum": "With a quorum, a command needs its approvals, and applies once.",
    "Takeover": "A standby takes over by itself, but not in an outage, and sends its copies.",
    "SingleActiveNode": "A restarted node is active, and nothing from a superseded one applies.",
    "LinearizableReads": "A look-up reflects everything that was confirmed before it began.",
    "IdenticalStreams": "A stored cursor gives each event once, on any node, also a rebuilt one.",
    "Privacy": "A member's events and look-ups have only its own trades.",
    "MinorityRefusal": "Replicas without a majority acknowledge, settle and serve nothing.",
    "Clocks": "No minority of wrong clocks moves the schedule.",
    "History": "Every replica has every batch, after damage and repairs in turn.",
    "ReplicaChanges": "After any permitted change of replicas, a minority's crash stops nothing.",
    "ActiveSet": "After the loss of a site, the survivors restart without the operator.",
    "Restore": "A restore keeps what preceded the backup, pauses, and stops running member nodes.",
    "Audit": "The audit and the statements verify, with the totals that the clients saw.",
}
MAX_PRINTED_VIOLATIONS = 5


class Report:
    def __init__(self) -> None:
        self.check_counts = dict.fromkeys(PROMISES, 0)
        # By promise: the rule and its evidence.
        self.violations: dict[str, list[tuple[str, tuple[object, ...]]]] = defaultdict(list)
        self.totals = Counter[str]()

    def check_rule(self, promise: str, rule: str, is_satisfied: bool, *evidence: object) -> None:
        self.check_counts[promise] += 1
        if not is_satisfied:
            self.violations[promise].append((rule, evidence))

    def omit_promises(self, promises: tuple[str, ...]) -> None:
        """Require no check of `promises`. A violation of one still fails."""
        for promise in promises:
            del self.check_counts[promise]

    def has_passed(self) -> bool:
        """A promise without any check fails too."""
        return not self.violations and all(self.check_counts.values())

    def format_table(self) -> str:
        lines = [f"{'promise':18} {'checks':>9} {'violations':>10}"]
        for promise, check_count in self.check_counts.items():
            violation_count = len(self.violations.get(promise, ()))
            lines.append(f"{promise:18} {check_count:9} {violation_count:10}  {PROMISES[promise]}")
        lines.append(", ".join(f"{count} {name}" for name, count in sorted(self.totals.items())))
        for promise, violations in self.violations.items():
            for rule, evidence in violations[:MAX_PRINTED_VIOLATIONS]:
                lines.append(f"VIOLATION of {promise}, expected {rule}: {evidence!r:.1200}")
        lines += [f"NOT CHECKED: {name}" for name, count in self.check_counts.items() if not count]
        return "\n".join(lines)
