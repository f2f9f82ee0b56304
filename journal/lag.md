# Detecting lag

Every replica pings every chain, and a chain answers a ping only once it holds all the legs that the sender had
committed. The leader adds the measured delay to the cut-off, and refuses requests for a chain whose delay exceeds a
limit. This decision still holds, but [cutoff.md](cutoff.md) later lowered the limit from 400 to 300 ms.

## The problem

Every promise for a chain that will miss its block costs the operator ten times the promise's fee, and anyone who
notices the lag first can buy more such promises. But refusing requests for a healthy chain is an outage. So the signal
for lag must be quick, must not depend on the leader's own link or clock, and must not fire at a failover.

## The options

| signal | what is wrong with it |
| --- | --- |
| A sealed block lacks promised legs | learned after the seal: up to 2.5 s of promises too late |
| The age of the oldest unacknowledged leg, in the log's time | our first design on paper. A failover looks like lag on all six chains, just as the held requests arrive; and an idle chain gives no signal |
| A plain ping | accepts a chain that answers but is not receiving, or cannot verify, its legs |
| **A ping that the chain answers once it holds all that the sender had committed** | chosen |

## How it works

Every replica pings every chain each 25 ms and sends the resulting chain status to the other replicas. The leader uses
the best status. So a leader that is cut off from the chains keeps promising as long as a follower delivers the legs. A
chain's answer carries the chain's own clock. The leader picks blocks by that clock and by the time elapsed since, so
the leader's own wall clock does not matter.

The measured delay is added to the cut-off. When the delay exceeds 400 ms, requests for the chain are refused with
`chain_lagging`.

## Measurements

These results are from lag.json at 40,000 requests a second, with seed 1:

- A lag of 250 ms broke no promise and caused no refusal.
- A lag of 4 s broke 5,461 legs on the chain Quay, which is 0.44 s of its traffic. No promise that was made later broke.
- A killed chain broke the promises for its blocks that were not yet final. Their penalties were paid at the deadline.

## What is left open

During the first 400 ms of a sudden lag, promises are still made. Someone who knew of the lag from its first moment
could buy penalties in that time, up to the exposure caps. Nobody can learn of the lag from a block, because the chain's
block window closes before any seal is missed. The only complete cure is to wait for the chain's acknowledgement before
signing, which would put the slowest chain on the hot path of every bundle. A tighter limit would shorten the exposed
time. But stalls of 100 ms and more were common on the machines that we used, and each of them would become a burst of
refusals.

## A wrong guess

Whenever no ping was outstanding, we took the last round trip as the delay. A replica that wakes from a pause has no
ping outstanding, so it reported a measurement that was a second old as the best one. Now the age of a measurement
counts as delay.

## Another wrong guess, which broke promises

The rule that the leader uses the best status trusted a follower whose own log arrives late. Such a follower cannot know
that it is behind. Its pings ask for too few legs, and a chain that pulls legs from it answers those pings at once. In
addition, a chain kept any leg source that delivered something every 50 ms. At 200,000 requests a second, with the
leader's link full, these mistakes broke 109,915 promises on two chains with no injected fault at all.

Now the leader adds to a follower's delays the time by which that follower's book is behind, and a chain leaves a leg
source that is 150 ms behind another replica. Four runs at that rate have broken no promise since. But those runs also
had rarer checkpoints, and one run before the fix broke none either. This bug also fits the 3,636 promises that
[a check](runs/checks.md) saw break while a deposed leader was catching up, though a stall of that machine fits as well.
