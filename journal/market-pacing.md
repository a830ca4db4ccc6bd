# Pacing and key tables on separate machines

## The question

On one host, sending without a tick lowers the acknowledgements' median, and key tables lower a replica's processor time. Does either hold with a real round trip, and with each member on its own machine?
One run of `market` with an early version of the pacing showed almost no gain, but its close hid everything else, and the machines' stolen time varies by the minute. So this test alternates the
[baseline](market-baseline.md) and the candidate on `peak`, whose close is cheap, on the same machines as target A.
