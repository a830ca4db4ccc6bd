# Three sites

## The question

Kairn has never run across sites on separate machines. One host cannot play target G: 950 member nodes at 200,000 trades/s need more cores than it has, and its emulated links carry a few thousand packets a second.
So, on the smallest cluster that can: with G's replicas, round trips, rate and backlog, and the members on a few large machines, what breaks, and where does the time go before and after the leader's site is lost?
