# F70: the file from `kairn queued` did not repeat the submissions

Status: fixed

A model testing the member node found it. A row with `holds_conflicts=false` held the counterparty's trade, and a corrected row made `submit` refuse the file.

**Cause.** The list dropped the flag, and `submit` takes a repeated id for a mistake.

**Fix.** `/v1/queued` has `no_conflict_hold_indexes`, and the file has the column `holds_conflicts`. `submit` sends rows with that column in their order, each with its flag, and lets
them repeat an id. Python's `list_queued_trades` can select by the flag.

**Rejected.** A field in each listed trade: a back office that posts the list again would be refused for an unknown field.

**Tests.** `test_file_of_queued_trades_repeats_each_submission` and `node_that_has_served_no_request_queues_a_trade_and_lists_its_conflict_flag`.
