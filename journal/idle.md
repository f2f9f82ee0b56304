# What an idle network costs

An idle network spent its CPU time on wake-ups, so idle event loops now tick less often and idle nodes send fewer
messages. On machines with fewer than eight cores, the end-to-end tests run the nodes without the race detector. These
decisions still hold.

## The problem

Sixteen idle nodes used 2.5 cores of a virtual machine, and the tests failed on a machine with two cores. Hardly any of
that time is useful work: the profile of an idle sequencer consists of `futex`, socket calls and the scheduler. The
network had 3,200 ticks and some 2,900 messages a second, and they caused 36,000 context switches. Half of a chain's
context switches come from Go's monitor thread, which polls whenever the process is awake. So the cost depends on the
number of wake-ups.

## The choice

- An event loop ticks every 5 ms while events keep it awake, so nothing changes under load. With no events, chains and
  settlement members tick every 25 ms, and oracles every 100 ms. Gateways and sequencers keep the interval of 5 ms. The
  simulation ticks by the same rule.
- When a chain's leg source disconnects, the chain switches to another source at once, and not at its next tick.
- Three kinds of message are sent every 100 ms instead of every 25 ms: a follower's heartbeat to the gateways, chain
  status reports to any replica but the leader, and the greetings between Raft replicas. Reports and greetings return to
  25 ms as soon as no leader is known. Greetings also do so while a replica is suspect.

## Measurements

Each figure is one run on a busy machine, so the counts of context switches are more reliable than the cores.

| | before | after |
| --- | --- | --- |
| idle: cores, and context switches a second | 2.5, 36,000 | 1.7, 21,000 |
| 300 requests/s | 4.1, 55,000 | 3.4, 40,000 |
| confined to two cores: idle | 1.5, 36,000 | 1.0, 24,000 |
| confined to two cores: p50 and p99 at 300 requests/s | 147 and 394 ms | 44 and 173 ms |
| gap when the leader is killed, twice | 31, 20 ms | 25, 30 ms |
| gap when it is paused, and isolated | 272, 277 ms | 292, 264 ms |
| promises broken by a lag of 3 s | 72 | 70 |

## What failed

At first, a tick that was due ran before the `Flush` that follows a group of events. On a machine that was short of
cores, committed legs then waited for the next tick. `TestOnlyAFullCopyBringsServiceBack` stops every sequencer just
after a promise. On two cores, that promise missed its block in none of 17 runs before the change, in 5 of 19 runs with
the tick first, and in 2 of 20 runs with `Flush` first. The table above is from before that correction.

## What we left alone

Pings to the chains and their answers are now most of the messages, but they are needed to detect lag. Limiting each
node to one processor saved another fifth of the CPU time when idle. But it was no faster under load, and it lets a
checkpoint hold up the event loop.

## The race detector

Even after these savings, the nodes need 2.6 cores under the race detector when idle, and 3.7 cores at 60 requests a
second. On two cores, at that rate and with no fault, the median receipt took 1.2 s and the slowest 5.3 s, against a
cut-off of 0.5 s. No test can demand that such a network keeps its promises. So on a machine with fewer than eight
cores, the tests build the nodes without the detector, and print that they do. The tests' own code and all unit tests
still run under the detector, and no limit, load or seed differs. A race that needs real processes therefore shows only
on a larger machine.

## Asking less of the machine at once

`make test` failed twice on 32 cores when its host stalled. It then ran eight networks at once, one for every four
cores. A network needs 3.7 cores under the race detector, so nothing was left for the floods, the browser or the host.
It also ran up to 32 packages of unit tests at once, and among them the simulation, which has a worker for each core.

The tests now run one network for every eight cores (but two on 8 to 15 cores, as before), and one package of unit tests for every four. The simulation runs
alone, between the two. No test's limits, timing, workload or seeds changed. These numbers follow from the figures
above, and not from a comparison of runs. A host that stalls for long enough can still fail a test.

We did not lower `GOMAXPROCS` for the tests, because the number of seeds that the simulation plays and the nodes' limits
for public work both follow from it.

`make test` also runs govulncheck now. Its database could not be reached from our machines, so the check has so far
only been skipped, and the code has not been checked for known vulnerabilities.
