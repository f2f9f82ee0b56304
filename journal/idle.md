# What an idle network costs

**Problem.** Sixteen idle nodes used 2.5 cores of a virtual machine, and the tests failed on two. Hardly any of it is
work: an idle sequencer's profile is `futex`, socket calls and the scheduler. There were 3,200 ticks and some 2,900
messages a second, and they made 36,000 context switches. Half of a chain's are Go's monitor thread, which polls
whenever the process is awake. So the cost is the number of wake-ups.

**Choice.**

- A loop ticks every 5 ms while events keep it awake, so nothing changes under load. With none, chains and settlement
  rest for 25 ms and oracles for 100. Gateways and sequencers keep 5 ms. The simulation ticks by the same rule.
- A chain whose source hangs up turns to another at once, and not at its next tick.
- Every 100 ms instead of 25: a follower's standing, reports to anyone but the leader, and raft's greetings. Reports
  and greetings return to 25 ms as soon as no leader is known, and greetings also while a replica is suspect.

One run each, on a busy machine, so trust the switches more than the cores:

| | before | after |
| --- | --- | --- |
| idle: cores, and switches a second | 2.5, 36,000 | 1.7, 21,000 |
| 300 requests/s | 4.1, 55,000 | 3.4, 40,000 |
| confined to two cores: idle | 1.5, 36,000 | 1.0, 24,000 |
| confined to two cores: p50 and p99 at 300 requests/s | 147 and 394 ms | 44 and 173 ms |
| gap when the leader is killed, twice | 31, 20 ms | 25, 30 ms |
| gap when it is paused, and isolated | 272, 277 ms | 292, 264 ms |
| promises broken by a lag of 3 s | 72 | 70 |

**What failed.** At first a tick that was due came before the events' `Flush`, so on a starved machine committed legs
waited for the next one. `TestOnlyAFullCopyBringsServiceBack` stops every sequencer just after a promise. On two cores
that promise missed its block in none of 17 runs before the change, 5 of 19 with that order, and 2 of 20 with `Flush`
first. The table is from before that correction.

**Left alone.** Pings and their answers are now most of the messages, but they are the lag detector. One processor for
each node saved another fifth when idle, but was no faster under load, and lets a checkpoint hold up the loop.

**The race detector.** Under it the nodes need 2.6 cores when idle and 3.7 at 60 requests/s, after these savings. On two
cores, at that rate and with no fault, the median receipt took 1.2 s and the slowest 5.3 s, against a cut-off of 0.5 s.
No test can demand kept promises of that. So with fewer than eight cores the tests build the nodes without the detector,
and say so. The tests' own code and all unit tests still run under it, and no limit, load or seed differs. A race that
needs real processes shows only on a larger machine.
