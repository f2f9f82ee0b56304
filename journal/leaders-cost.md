# What the leader costs, and why the book still has no thread

**Decided:** A sequencer may use a third of a shared host's cores, checks senders in larger shares, and wakes fewer helpers.
The book stays on the event loop. **That misses every goal:** the sequencers take 118 µs a request at 40,000 a second and 63 at
100,000, against 50. The leader's loop is busy for 10.8 and 5.8 µs, against 1.5. At 100,000, p99 is 51 ms or more, against 15.

Latencies are from virtual machines with 32 cores (AMD EPYC, without AVX-512) and one disk, which ran all nodes and the load.
Profiles are from 18 cores of a shared Xeon, with AVX-512 turned off. "4.2 / 8.7" is p50 / p99 in ms. Every audit was clean.

## Where the time goes

These are µs a request, before the changes, from one profile of 4 s each. The second network was short of threads, so its
writes had about 480 requests and not 47. It shows what the code takes without its costs for each entry.

| | the leader, at 40,000 | in large entries | a follower, at 40,000 | in large entries |
| --- | --- | --- | --- | --- |
| all | 53 | 32 | 20 | 11 |
| the check of senders | 19.0 | | | |
| hashing, signing and sending answers | 6.8 | 3.7 | | |
| the event loop (of which the book) | 7.4 (3.8) | 4.0 (2.9) | 5.5 (3.7) | |
| writing to links | 4.1 | 2.4 | 0.8 | |
| writing the log and the anchor | 3.7 | 0.8 | 2.9 | |
| parsing the entry | 2.0 | 1.7 | 2.3 | |
| checkpoints | 1.0 | 1.1 | 1.5 | |

So **large entries alone would give about 50 µs for all three, and small ones are the price of a short wait.** At 5,000 requests a
second the three still take 1.7 cores. Within each row the profile is flat. For one entry at 40,000, the leader made 24 system
calls, and a follower 31, of which 8 were the sleeps of Go's monitor thread and 7 futexes. The floor's leader made 25 for each of its
writes, and took 5 µs a request, so system calls are not the difference. Our leader sends 2,290 bytes a request: 690 to each follower, 710 to the chains and 200 to the gateways.

## Threads

The leader had six threads, like its followers, and keeps four busy at 100,000 a second. While all of Go's threads compute, none
reads a socket. Each figure is one run of 10 s at that rate, with up to 1.2 cores withheld.

| threads of a sequencer | p50 / p99 |
| --- | --- |
| 6, as it was | 41 / 202; 69 / 254 (3.1 cores withheld) |
| **10, all of the sequencers' cores** | 24 / 73; 286 / over 10,000 in the machine's first run, which served 94% (1.6 withheld) |
| 10, and 10 for each gateway in place of 7 | 45 / 543 |
| that, with no division of the cores | 42 / 230 |
| 8 on eight cores, and 10 for each gateway | 38 / 86 |

Those runs differ too much to prove it. On 18 cores at 70,000 a second, three threads gave 52 / 167 with steady.json, and eight gave
13 / 67 with uneven.json. At 100,000 the nodes and the load take 25 of the 32 cores, and every stage is three times slower than at 40,000.

## Two sweeps

All processes flipped each switch at random every 50 ms, and a regression gives its effect in percent
([the second sweep](leaders-cost-second.patch), with the script; [the switches of the first](leaders-cost-first.patch)). The wait is a gateway's wait for the
leader. At 40,000 a second its error is 2 to 3, and that of processor time 1 to 2.

| the first sweep: two runs at 40,000 | the wait | the leader's time | a follower's |
| --- | --- | --- | --- |
| **signing starts on another thread at once** (its stage: −14, −16) | −1, −3 | +1, +2 | |
| **a follower parses small entries on its loop** | −1, +2 | | −3, −5 |
| **shares of 96 signatures, not 48** (at 70,000, in the second sweep: −5 for the leader) | 0, +1 | 0, −1 | |
| the leader proposes before it decides | 0, +1 | −1, −1 | |
| the check starts after the appends have been posted | +1, 0 | 0, −1 | |
| a signer grows its stack at its start | +1, −1 | 0, 0 | |
| the loop writes the appends itself | +4, +4 | −4, −5 | |
| the leader parses on its loop | +1, +2 | −1, −2 | |
| an entry every 0.4 ms | 0, 0 | +12, +12 | +9, +8 |

| the second: 40,000; 70,000, where the wait's error is 11 | the wait | the leader's time | a follower's |
| --- | --- | --- | --- |
| **the book wakes helpers from 768 legs, not 192** (we took 384) | +1; −2 | −1; −1 | −4; −5 |
| an entry every 1.4 ms | +11; +8 | −11; −1 | −9; +1 |
| the next write starts while the last writer runs the loop | −1; +3 | 0; 0 | +2; +3 |
| a goroutine that sleeps in a system call, so that Go's monitor thread slows down | −2; +5 | 0; −1 | −7; −6 |
| the same in gateways and chains | −1; +6 | | |
| the followers keep to four of the ten cores | +2; +4 | +1; +4 | −4; 0 |
| the leader keeps to the other six | −2; +9 | −3; −1 | −2; +2 |

One more run of the second sweep lost 6.7 cores to its host, and does not count. One of the first, at 85,000, had a stall and served 93%.
The slow monitor saves a quarter of a sequencer's context switches. But it lets a blocked thread keep its place for up to 20 ms, and
its one run at 100,000 gave 35 / 90 against 19 / 51, so we left it out.

We did not time these by themselves. By the profile, messages that are encoded without reflection save the leader under 1 µs,
one copy less for TLS 0.3, and not hashing promises without a salt again saves each replica 0.5.

## The book's own thread

It would let the leader propose, and a follower acknowledge, during the book's pass. Proposing first gives a frame the same head start,
and gained nothing. It would also raise the ceiling. In large entries the loop runs for 3.4 to 4.0 µs a request, of which the book is
2.3 to 2.9. So a leader with cores of its own should end at 250,000 to 290,000 a second, and with that thread at 350,000 to 430,000.
**Neither has been run.** The pass alone takes 1.8 µs, so 1.5 needs a book that is split by chain too. Block windows, delivery and
look-ups all read the book on the loop, and every other limit comes first, so we built neither.

Raft's copy of an entry is the write to cold memory that any assembly needs, so avoiding it would save about 0.1 µs.

## Uneven load

Each is one run of 10 s, in turn on one machine, with the second sweep's build and [before the anchor followed the log](the-write-path.md).
All were served in full.

| workload | p50 / p99 | the sequencers' cores | stolen |
| --- | --- | --- | --- |
| steady.json | 3.8 / 8.0 | 4.7 | 0.0 |
| busy-senders.json | 4.4 / 9.6 | 4.7 | 0.6 |
| bound.json, which has a quarter more legs | 5.0 / 10.4 | 5.3 | 0.4 |
| short-slots.json | 4.0 / 8.7 | 4.8 | 0.2 |
| steady.json at 100,000 | 19 / 51 | 6.3 | 0.2 |
| uneven.json, at 100,000 | 27 / 84 | 6.2 | 1.5 |

The order of the first four is that of their fsyncs, which took 0.60 to 0.81 ms. Ten seconds touch only about a million accounts.

**One stall was the book's.** The open legs were summed by recipient only when a request overspent or asked for a balance. The workloads
do that all the time, which hid the cost of a rare question: 7 to 17 ms on every replica, with 75,000 legs a second on one chain. Each
entry's cleanup now sums its own legs. With 30 million accounts, the slowest of 9,000 entries in `BenchmarkBook` then took 5.6 ms. We
did not find out why. On another machine, no entry that kept its core ran for over 1.3 ms.

Two such scans remain, and we did not time them: a block's legs once one recipient nears a quarter of its gas, and all open promises once
their penalties pass the limit for one beneficiary.

## Wrong guesses

- We expected the hand-overs between goroutines to hold tenths of a millisecond. None of them is worth more than 0.04. An entry that leaves
  sooner waits as much longer at the followers' disks.
- We expected the writer, which ran the loop before its next write, to leave the disk idle under load. That made no difference.
