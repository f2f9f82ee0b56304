# One judge of the leader

This rule has since been merged into [the one for the quickest leader](quickest-leads.md#one-rule). The agreement of both replicas,
the release of followers and the measure of processors remain.

## The problem

Six mechanisms with 14 thresholds decided whether a leader that still runs must make way: it was deaf, lagging or on a
slow disk, or it was cut off from gateways, starved or without a key. Who leads, and when, had caused 29 bugs, and most
fixes added a threshold that the next tester got around. And overload caused elections, against G16.

## What was built

**One rule** (`raftlog/judge.go`). Every replica measures an *offer*: whether it is fit, how many gateways it reaches,
and what its links, disks and processors would add to a commit. An offer is worth gateways ÷ delay, where all delays
within the tolerable one count alike. A leader makes way once a peer has been worth more for 150 ms, even with twice its
measured delay. The roles differ in one number, the tolerable delay. The sequencers' two meters keep constants of their
own, but decide nothing.

| choice | why | the option that lost |
| --- | --- | --- |
| Both replicas must find that the peer is better. | A report is always old. If all links slow down, the leader sees its new delay beside the peer's old one, but the peer sees the opposite. | A patience that outlasts stale reports. It must grow with the delay, and then misses real lag (bugs 403, 448, 451). |
| A leader that hears no majority first only releases its followers. | It cannot tell a cut from a sudden delay, but they can: over slow links it is back before their pre-votes are. | Stepping down at once (bug 427). |
| Of two replicas whose pre-votes cross, the later in order gives up. | It needs no estimate of the delay. | Turns that are a measured round trip apart (bugs 389, 401). |
| Processors count as the cores that a replica could have, against those that the leader uses. | That covers other programs, quotas and stolen time, and no load changes it. On a shared machine the leader always has the most. | The time for the same work, or the wait for a core. Both grow with the leader's own load. Neither was built. |
| A pause that ends lengthens the timeout, up to three times. | In overload, the elections came from pauses of 200 to 300 ms in every replica. No hand-over was logged. | A longer fixed timeout, which every silent failure would pay for. |
| A new leader takes requests while its first entries are undecided, and earlier terms' permits count. | A failover takes 6.5 round trips, and not 9.5. | |

## Numbers

Simulated time until the next promise, in seconds:

| fault | before | after |
| --- | --- | --- |
| The leader dies, and all round trips are 140 ms (12 runs) | 1.2 to 1.4 | 0.95 |
| The same at 220 ms | 1.9 to 2.1 | 1.5 |
| At 300 ms | 2.9 | 2.0 |
| At 400 ms | 3.9 | 2.6 |
| At 500 ms | 5.8 to 6.8 | 3.3 |
| The leader dies, and one follower hears the others 450 ms late (either one) | 4.7, 3.2 | 2.7, 2.3 |
| All links take 320 ms each way, all at once | 7.1 | 1.9 |
| The same with 450 ms | 9.5 | 4.3 |
| The leader dies, and a survivor's writes take 200 ms (6 runs) | 0.8 to 1.6 | 0.9 to 1.2 |
| The same with 500 ms | 3.5 to 4.0 | 2.0 to 3.0 |

Real processes on 16 cores of a busy machine:

- **Overload**, with 100,000 and then 300,000 requests a second for 6 s each. The old code went through seven terms, and
  its longest gap was 2,175 ms. The new code held no election in two runs, with gaps of 141 and 214 ms. In both, the load
  generator fell over 10 s behind, and counted the later requests as unanswered.
- **A starved leader**, pinned to one core beside four busy loops, handed over after 3.1 s, with a gap of 55 ms.
- **Mixed releases**, with one and with two new replicas in each role. The lead passed in both directions, at each of
  six hand-overs, six kills and six pauses of a sequencer and six kills of a member. No request failed.

On a 32-core machine that did nothing else:

| run | result |
| --- | --- |
| `workloads/zone.json`, twice | Gaps of 189 and 171 ms after silence, and of 60 and 41 ms after the crash. Nothing broke. 180 and 683 of 2.8 million requests got `overloaded`. |
| 100,000 and then 300,000 requests a second, for 8 s each | No election, and every request was answered. The longest gap was 113 ms. |
| All sequencers are killed twice, after a minute at 40,000 a second (bug 30) | Ready in 1.03 and 1.37 s. Of the second, 0.1 s went to checking the log, 0.9 s to loading the book, and 0.4 s to the election and the log since the checkpoint. |
| The fault schedule `single`, once | Nothing broke, and the longest gap was 168 ms. It **failed** G41, with a p99 of 35.7 ms before the faults. |
| The fault schedule `restarts`, once | It **failed** G22: after the sequencers, settlement and a chain died together, service took 3.7 s from their restart. All other rules held. |

In the same outage on 16 busy cores, the members took 1.8 to 2.4 s to open their records, and then waited out an election
timeout. Replicas that have all restarted now campaign as soon as they hear each other. In one run each, the sequencers
were then ready after 3.2 s instead of 4.0 s. The schedule has not been played since, and `combined` and `outages` not at all.

## Does overload explain bugs 33 and 315?

It was not shown to. Seven needless terms broke none of 713,465 promises, which agrees with the 80 changes of leader in
bug 315's floods. One of that bug's two causes is a leader that stands still after a permit, for so long that its
successor misses the seal. Seals now [wait for that](absent-follower.md). The other, a chain that is seconds behind, needs
no election. Bug 33's logs are gone, so the same may or may not have happened there.

## Wrong guesses

- The first offer counted only a replica's own disk. After a failover, a survivor with writes of 500 ms handed over to
  the other, which needs that disk just as much. The gap was 6 s, against 3.5 s with the old code.
- A commit margin of over 1 s was taken to mean very slow disks, which allow one entry in flight. Distant links reach
  that margin too, and each request then waited two more round trips.
- The two replicas' findings rarely coincided when a lag came and went, because one of them is a round trip old. So a
  follower now holds its finding for a second.
- The first fix of bug 423 kept a chain open on any report that had arrived lately. A follower that was elected straight
  after a pause read an old report from its socket, and promised a block that had sealed. A new script of the simulation
  found that. The last reading of the chain's clock, which shows a report's age, now outlasts a closed connection.

## What is left

The first pause of an overload can still cause an election, if it is longer than the timeout and no shorter one came
before it. No rule can tell it from a silent failure. Beyond round trips of 450 ms, 6.5 of them exceed G17's 3 s.
