# Detecting lag

**Problem.** Every promise for a chain that will miss its block costs ten times its fee, and anyone who notices first
can buy more. But refusing a healthy chain is an outage. The signal must be quick, must not depend on the leader's own
link or clock, and must not fire at a failover.

| signal | what is wrong with it |
| --- | --- |
| A block comes back short | learned after the seal: up to 2.5 s of promises too late |
| The age of the oldest unacknowledged leg, in the log's time | our first design on paper. A failover looks like lag on all six chains, just as the held requests arrive; and an idle chain gives no signal |
| A plain ping | passes a chain that answers but is not getting, or cannot verify, its legs |
| **A ping that the chain answers once it holds all that the sender had committed** | chosen |

Every replica pings every chain each 25 ms and tells the others what it finds; the leader takes the best. So a leader
that is cut off from the chains keeps promising while a follower delivers. The answer carries the chain's own clock,
and the leader picks blocks by that and by elapsed time, so its own clock does not matter.

The delay is added to the cut-off. Beyond 400 ms, the chain is refused with `chain_lagging`.

**Measured** on lag.json at 40,000 a second, seed 1:

- A lag of 250 ms broke nothing and refused nothing.
- A lag of 4 s broke 5,461 legs on Quay, which is 0.44 s of its traffic. None made later broke.
- A killed chain broke what it had been promised for blocks not yet final, paid at the deadline.

**What is left open.** For the first 400 ms of a sudden lag, promises are still made, and someone who knew of the lag
from its first moment could buy penalties then, up to the exposure caps. Nobody can learn it from a block: the gate
closes before any seal is missed. The only complete cure is to wait for the chain's acknowledgement before signing,
which puts the slowest chain on the way of every bundle. A tighter limit narrows the window, but hiccups of 100 ms and
more were common on the machines that we used, and each would become a burst of refusals.

**A wrong guess.** We took the last round trip as the delay whenever no ping was outstanding. A replica that wakes from
a pause has none outstanding, and so passed off second-old news as the best. Now age counts as delay.

**Another, which broke promises.** "The leader takes the best" trusted a follower whose own log arrives late. Such a follower cannot
know that, its pings ask for too little, and a chain that pulls from it answers them at once. And the chain kept any source that
delivered something every 50 ms. At 200,000 requests a second, with the leader's link full, that broke 109,915 promises on two
chains with no fault at all. Now the leader adds to a follower's delays the time by which its book trails, and a chain leaves a source that is
150 ms behind another replica. Four runs at that rate since then broke none, but they also had rarer checkpoints, and one before the fix broke none either. It also fits the 3,636 that
[a check](runs/checks.md) saw break while a deposed leader was catching up, though a stall of that machine fits as well.
