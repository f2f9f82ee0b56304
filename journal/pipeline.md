# The path of a request as a pipeline

**Decided:** Chains acknowledge legs as they read them. The leader checks senders during the commit, gets its permit
with the commit, signs while the legs travel, and writes to no socket on its event loop. That more than halves the median.
**It misses the goals** of 4 and 7.5 ms, of 15 ms at 80,000 requests a second, and of 2 µs of serial work.

All figures are from 32-core virtual machines without AVX-512, which ran all nodes and the load. "6.6 / 15.4" is p50 / p99
in ms, at 40,000 requests a second. Runs took 10 to 20 s, and there was one of each, with probes built in.

## The problem

Bugs 17, 19 and 37 had each added a stage to every receipt, and the stages ran one after another. An independent review
found that half of the wait was the chains' sleep of 5 ms between two reads.

| | p50 / p99 | |
| --- | --- | --- |
| the floor | 1.8 / 3.3 | machine 1 |
| `818bb0a` | 14.3 / 22.8 | machine 1 |
| all changes, with the writes after the loop's turn | 6.6 / 15.4 | machine 1 |
| all but the early permit, with the writes on the links' goroutines | 6.1 / 15.1 | machine 2 |
| all changes, with the links' goroutines and ten cores for the sequencers | 5.9 / 13.1 | machine 3 |

## What each change gains

In a *sweep*, one network switches between variants every 4 s. A figure is the median of four one-second figures, so
differences under about 0.5 ms, and all differences in p99, are noise. Each row takes one change away.

| | p50 / p99 | its stage's p50, before and after |
| --- | --- | --- |
| all changes | 7.3 / 17.4 | |
| without the chains' inbox | not run by itself | the wait for the chains: 7.0 and 1.3 ms |
| with socket writes on the loop | 8.4 / 16.8 | |
| with the check before the proposal | 8.4 / 20.7 | |
| with a round trip for the permit | 7.9 / 15.6 | 0.40 and 0.01 ms |
| with the signature after the chains' answer | 7.3 / 17.9 | 0.46 and 0.23 ms |

A reply also awaits only the chains that its frame names. With six chains a frame names nearly all, so we did not measure
that. Its first form caused bug 840, which an independent review found.

**The check beside the commit** lets a false frame into the log. The review proposed to void that one frame. Dropping
the frames of all held entries is simpler: the book never sees them, and gateways already send requests again after a
failover. A gateway that has sent a false frame is checked first from then on, so it can cause that delay only once for
each sequencer's process. A successor checks what it inherits, because restarted replicas have forgotten their permits.
The simulation of the cores falsifies one frame in 300.

**The early permit** reopens bug 19 in its simple form. So the leader gives it back after 3 ms, asks for none while an
entry is inherited or may be late, and a follower gives none after a slow fsync. In 1,000 seeds in which the leader dies
10 to 16 ms into a stall, none broke a rule. A third of that scenario's seeds now do so. The leader must still live for 3
to 8 ms of a stall, to give the permits back.

## The tail

Probes logged the stages of each frame in the leader, and every node's long turns, slow fsyncs, checkpoints and
collections. These are from the run of 6.6 / 15.4.

| mean ms | queue | replication | permit and check | book | chains | answer | sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all requests | 0.42 | 1.99 | 0.14 | 0.30 | 1.42 | 0.31 | 4.57 |
| the slowest 1% | 0.55 | 4.68 | 1.57 | 0.57 | 4.37 | 0.82 | 12.58 |

| percent of requests that met | the slowest 1% | all |
| --- | --- | --- |
| a turn of the leader's loop of over 1.5 ms | 53 | 10 |
| a checkpoint of the leader; of a follower | 44; 45 | 6; 9 |
| an fsync of over 2.5 ms on the leader | 31 | 4 |
| the leader's garbage collector | 15 | 1 |

No one stage makes the tail: all that wake a thread are slow together. We first blamed the checkpoints, but a sweep
without them gave 7.6 / 15.1 against 7.2 / 15.0, and capturing one takes under 0.3 ms. `/proc/*/task/*/schedstat` showed
more. **Half of the cores are idle, yet the threads of chains and followers wait for a core for 0.6 s in each second that
they run.** An fsync takes 0.55 ms and a commit 1.8. Our guess, which we did not confirm, is that Linux takes a halted
virtual core for a preempted one, and so queues a woken thread on a busy core. [tail.md](tail.md) has a later trace.

| remedies, each against its own sweep's base | base | with it |
| --- | --- | --- |
| 2.5 times the threads (`GOMAXPROCS`) | 6.3 / 12.9 | 7.2 / 15.0 |
| time slices of 0.1 ms | 7.2 / 15.0 | 7.0 / 12.9 |
| an entry every 0.3 ms in place of 0.6 | 7.2 / 15.0 | 7.3 / 14.3 |
| an entry every 0.9 ms | 7.3 / 17.4 | 6.7 / 15.2 |
| cores of its own for each role | 7.3 / 17.4 | 7.3 / 21.3 |
| ten cores for the sequencers, and the rest for all others | 7.3 / 17.4 | 6.4 / 15.0 |

**Who writes to the sockets.** To save wake-ups, we let the goroutine that had run the loop write after its turn
([the patch](writes-after-the-turn.patch)). That cut the leader's waits for a thread by half or more, and was slower all
the same: every message waited for the whole turn, and for the writes before it. A last sweep decided this:

| | p50 / p99 |
| --- | --- |
| after the turn | 8.0 / 19.6 |
| after the turn, with ten cores for the sequencers | 7.0 / 14.7 |
| by the links' goroutines | 6.4 / 15.6 |
| by the links' goroutines, with those cores | 6.2 / 14.4 |
| the same, but the legs after the turn | 5.9 / 13.6 |
| **by the links' goroutines, with those cores and an entry every 0.9 ms** | **5.8 / 13.1** |

We kept the last. The sweep's probes set the cores; `divideCores`, which now does so, has not been measured itself.

Two further sweeps were worthless, because the host withheld 12 to 13 cores; the floor was then 8.9 / 21 and 2.4 / 50.

## The distance to the roofline

The leader sends 2,330 bytes for a request. Its loop takes 13 µs for one at 40,000 a second, and 8 to 9 µs at 80,000,
where the best run gave 35 / 72. A profile at that rate divides 7.3 µs:

| judge and admit | close final legs | parse | prefetch | legs and hints | propose | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 2.1 | 1.8 | 0.7 | 0.6 | 0.6 | 0.5 | 1.0 |

So the pass that must be serial already takes the whole goal, mostly in cache misses. Parsing and closing could leave the
loop, but the chains share one directory of accounts, so closing needs a book that is split by chain. We did not build
that. At 80,000 the gateways are short of threads too: recovering senders takes 1.8 / 13 ms there.

## Faults

At a tenth of their rate, on a heavily overloaded machine, stalls.json and failover.json broke nothing, as at `333cd4d`.
In the first run of lag.json the load generator fell 10 s behind and never recovered, so the audit found a long time
without receipts. A second run with the same seed and a slightly later build was clean. It broke 481 promises on the
lagging chain and 998 on the killed one, against 466 and 813 at `333cd4d`.
