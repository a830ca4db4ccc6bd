# F364: readers of events exhaust a member node's memory

Status: fixed

**Symptom.** Thirty-two consumers that read the events from cursor 0 took a node from 71 MiB to 1.7 GiB.

**Cause.** A page was whatever one page of a replica held: 1 MiB of the stream, which is 24 MB of JSON. Each of 32 concurrent responses held that, its decoded events and their views.

**Fix.** A page ends with the log entry that takes it to `limit` events, 10,000 by default, and the rest is not decoded. Only two pages with a higher limit are built at a time.
A cursor is a log index, so a page cannot end inside an entry. A cursor with an offset would allow that, but one `settled` event can be as large, and stored cursors must stay valid.

**Test.** `pages_of_events_respect_their_limit_and_omit_no_event`.
