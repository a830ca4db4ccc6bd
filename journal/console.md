# Console and metrics

## Problem

Operators need to see batches, cascades and replica health, and Prometheus needs metrics. None of that may
delay an acknowledgement or a settlement, and a replica must be observable when it does not serve, which is
when it matters most.

## Choices

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Where the server runs | In the replica, on its own thread and runtime, bound before the disk is opened. It reads only published values. | A separate process with an auditor's key: it would hold far more rights than it needs, and could not say why a replica does not rejoin. |
| Authentication | The member API's bearer token, through the shared `kairn-http`. The page keeps it in `sessionStorage`. | A cookie: the member API also writes, so it would need protection against cross-site requests. Cookies also ignore ports, and a test network has all its nodes on one host. |
| Untrusted text | Text nodes only, enforced by Trusted Types in the content security policy. | Escaping in templates, where one omission is enough. A counterparty chooses the trade ids that a member's page shows. |
| Acknowledgement latency | Each replica times the trades that it took, and the health poll carries its bucket counts to the others. | Local counts only: members submit to followers, so the leader's console would be empty. |
| Histogram | Fixed buckets with a weight, so one observation covers a group of trades. | That of `prometheus_client`: it has no weight, and its buckets cannot be read. |

## Measurements

One run of a `dev` build, with three replicas and two members on a 32-core machine that was busy with
other work, a demo included. Each figure is the median (and maximum) of 15 `curl` requests in
milliseconds, without the TLS handshake. Every trade was uncovered, so each batch netted the backlog again.

| Request | 10 pending trades | 1,000,010 pending trades |
|---|---|---|
| replica `/metrics` | 0.9 (7.8) | 1.5 (55.2) |
| replica `/v1/overview` | 0.8 (50.9) | 0.9 (46.9) |
| member `/v1/status` | 1.1 (6.0) | 7.4 (65.4) |
| member `/v1/pending?limit=200` | 1.3 (23.5) | 3.3 (13.9) |
| member `/v1/batches` | 12.3 (34.6) | 106.4 (206.1) |

`/v1/batches` reads and decodes ten statements, which list every rolled trade. The page therefore requests it
only after a new batch has settled.

With one open page and a scrape every second, over TLS, the console thread used 20 ms of CPU in 10 s. The
command path gained one clock read and one short lock per command; that cost was not measured by itself.

## Wrong guesses

- **A digest comparison would show a wrong result.** With the `wrong_result` fault, `digest_mismatches` was 0
  on every replica 12 s later, and no alert came from it: a replica reports its last *certified* digest, and an
  outvoted one restarts at once. The `repairs` gauge did fire its alert. The comparison stays, for a fork.
- **The encoder writes `f64::MAX` as `+Inf`.** This version expects `f64::INFINITY`, so the histograms had no
  `+Inf` bucket, which `histogram_quantile` needs. The test of `/metrics` found it.
- **Half the page is enough for a cascade.** In the first screenshot of the demo, only two of four rounds were
  visible. The panel now takes two thirds.
