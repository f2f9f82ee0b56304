# The book in stages

**Decided:** The book still decides on the event loop, in one pass. Parsing, looking up accounts and closing legs run on
other goroutines when an entry is large, and two of the pass's four large tables are gone. No rule or format changed.
**It misses the goal of 2 µs a request.** At 80,000 a second the leader's loop takes 5.5 to 6.2 µs, down from 8.4 to 9.8.
No network has carried 300,000 a second.

Unless a row says otherwise, figures are from a quiet 32-core virtual machine without AVX-512, which ran all nodes and the
load for 10 s while the sequencers were profiled. Each figure is one run, and all audits were clean.
At 80,000 a second that machine has no spare core.

## The problem

[pipeline.md](pipeline.md) left the loop at 8 µs a request, which ends near 125,000 a second. A profile of an overloaded
network showed a second problem. Once commits took over 50 ms, the leader parsed every held frame again in each turn, to
look for expiries. That took 26% of the loop, and made the commits slower still.

## What each step gains

| at 80,000 a second | the loop, µs | p50 / p99, ms |
| --- | --- | --- |
| before | 9.8; 8.4 | 95 / 330; 25 / 56 |
| steps 1 to 3 | 7.0; 6.9 | 17 / 58; 19 / 55 |
| all steps, but with every stage on the loop† | 7.2; 8.3; 7.6 | 22 / 52; 196 / 2,073, with 8% not served; 36 / 109 |
| all steps† | 6.1; 6.2; 6.0 | 35 / 142; 41 / 97; 24 / 61 |
| all steps, with 30 million accounts, for 30 s† | 5.5 | 26 / 80 |

† These builds also let followers take over sending, which they did to a different degree in each run: the leader sent
683 to 2,174 bytes a request. The host also withheld up to 3.2 cores. So the latencies do not show what the stages do.

At 40,000 a second little but the parsing leaves the loop. That gave 11.0 µs and 6.3 / 14.9 ms, against 11.9 µs and 6.4 / 17.5.

1. **Parse during replication**, on every replica. It takes 0.9 to 1.2 µs off the loop, and the expiries come with it. The
   loop never waits: it parses an entry itself if the result is late. On separate machines that happened once or twice
   in a run.
2. **Close legs beside the loop.** The loop's own part fell from 1.6 µs to between 0.2 and 0.5.
3. **Bounds in place of tables.** No beneficiary can reach its limit before all penalties together do, and no recipient
   before one of 64 sums does. The exact tables are built only then, from the open promises and legs. That costs one
   scan, which we did not time.
4. **Small things on the loop:** counting a frame's requests again (0.2 to 0.5 µs), and a Raft heartbeat between any two
   decisions (0.3 µs). Checkpoints come after 112 MiB of log in place of 28, since each lists all open legs.
5. **Look up senders, and apply transfers, while the pass runs.** The pass sees the accounts frozen: a rare direct read
   takes a lock, and searches a list of the overwritten states.

Every 32nd entry takes these paths whatever its size, so that the simulations play them.
`TestABookThatSharesItsWorkDecidesAsOneGoroutineDoes` holds a hash of 32,000 decisions that release 2 computed.

## The distance to the roofline

A read from memory takes 220 to 420 ns on these virtual machines, and 20 ns if it overlaps with others. Admitting a leg
needed six such reads, and the pass now makes one. With steps 1 to 3, `BenchmarkBook` gave 1.5 µs for the pass and
2.1 µs for the book's whole stage, on an otherwise idle machine. With all steps it gave 1.9 and 2.3, on a host on which making the
requests also took a quarter longer. So step 5 has not been shown to gain by itself.

On separate machines of eight contended virtual cores, at 104,000 to 114,000 a second, the book's stage took 2.0 to 2.7 µs
in a follower and 4.6 in the leader. The leader's loop was busy for 6.5 µs, of which it ran for 4.5. In a trace, the
goroutines that the loop wakes spent far longer waiting for a thread than the loop spent waiting for its helpers. So
**the leader is short of cores**, and a helper that starts late gains nothing. A profile at 134,000 a second divides
4.2 µs:

| the pass | helpers' work that the loop took over | copying the entry for Raft, mostly page faults | replies | the rest |
| --- | --- | --- | --- | --- |
| 1.9 | 0.6 | 0.9 | 0.25 | 0.6 |

The next steps would be an entry that is assembled off the loop and that Raft does not copy, and sums of the open legs
that the pass keeps only for its own entry. By that profile they would gain about 0.9 and 0.4 µs.

## Options that we did not build

- **The whole book on its own thread.** Delivery, block windows and statements all read the book, and a chain must never
  know a later promise than the leader's loop does. Every request would also pay for two more wake-ups.
- **A book split by chain, whose closings count from a later entry.** It needs new rules, and the chains share one
  directory of addresses. Freezing the accounts gives the same overlap under the old rules.

## Wrong guesses

- We spread the prefetches evenly among the decisions, so that they would overlap with the work. But one that misses the
  TLB holds up the processor, and only those in a burst overlap. They are in groups of 16 again.
- We spaced the extra heartbeats by the time of the loop's turn. One turn of a starved leader can outlast an election
  timeout, as an existing test showed. They are now left out only for entries that are under 50 ms old.
