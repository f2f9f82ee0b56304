# One request, from end to end

**Found:** outside the commit, a receipt's time is in twelve stages, of which none has 0.3 ms, except the wait for the entry. The slowest requests are those behind a
slow commit, and the burst that follows it doubles every later stage. **Decided:** frames leave twice as often for a leader that is near,
and large messages cost less. **That is 1 to 2%, so twice the floor is still missed.**

"3.9 / 8.8" is p50 / p99 in ms. Latencies are from a virtual machine with 32 cores (EPYC, no AVX-512), which ran steady.json with the sequencers' data on its disk and all other data in memory.

## How we looked

The stages' histograms leave 1.5 ms out, and cannot say what one slow request has met. So a trial build took fourteen times for each request, in the load generator, the gateway and the leader, and we
joined them by the promise's number ([the patch](one-request.patch)). All processes also drew some switches anew every 200 ms, and a regression over those slots gives each one's effect.

**No run of the first benchmark counts as a whole**, since its host withheld 5 to 24 cores. So the figures are from the slots in which it withheld under one. This is `7e38e08b`, in 187 slots, at 3.9 / 8.8.

| mean, ms | the middle fifth | the 98th to 99.5th percentile | the least, by count |
| --- | --- | --- | --- |
| the load is sent late | 0.06 | 0.08 | |
| until the gateway has decoded it | 0.29 | 0.48 | 0.15: a hop, and half a round |
| it waits for a full pass | 0.12 | 0.20 | 0.06 |
| recovery | 0.22 | 0.30 | 0.13 |
| it waits for its frame | 0.13 | 0.56 | 0 |
| until its entry is proposed | 0.64 | 1.15 | 0.4: a hop, and half a write |
| **the commit** | **1.38** | **3.28** | 0.8: two hops, and a write |
| it waits for the check | 0.02 | 0.18 | 0 |
| the book | 0.17 | 0.39 | 0.1 |
| hashing, signing and sending | 0.26 | 0.43 | 0.15 |
| until the gateway has the answer | 0.14 | 0.31 | 0.08 |
| until the receipt is written | 0.24 | 0.51 | 0.1 |
| until the client has read it | 0.24 | 0.73 | 0.15 |

- The leader's check takes 1.2 ms from a frame's arrival, but hardly anybody waits for it. With all data in memory it does end last, by 0.04 to 0.16 ms.
- **The kernel wakes a thread on a busy core although most are idle.** In one traced second, as a run ended and 27 cores were idle, that happened in 45% of the sequencers' wake-ups. 185 of their threads
  then waited for over 0.5 ms behind another sequencer's thread.

## The first sweep

Effects are in percent, for two sets of about 187 slots. In the first, all nodes shared a session, and so one of the scheduler's groups. That gave 4.3 / 9.5, and was no gain.
Two standard deviations are 1.6 for p50, 4.7 for a slot's p99, and under 1 for processor time.

| | p50 | p99 | gateways | sequencers |
| --- | --- | --- | --- | --- |
| frames four times as often, and 32 in flight | −2.9, −2.0 | −1.6, +0.6 | +2.2, +0.9 | +1.7, +1.0 |
| `sched_yield` before each pass, and each four keys of a check | −3.9, +0.4 | −7.0, −7.0 | +6.8, +4.5 | +3.5, +1.5 |
| a check starts at 16 transactions | −3.5, −0.2 | −3.0, −2.2 | +1.0, −0.1 | +4.8, +3.7 |
| a check's shares are a quarter as large | −0.7, +1.7 | −2.0, −0.2 | 0, 0 | +2.9, +1.8 |
| recovery batches of one pass | −0.4, −1.2 | −1.7, +0.7 | +9.7, +10.8 | +2.4, +1.7 |
| another thread takes the next round sooner | −0.6, +1.2 | +1.7, −0.7 | +2.9, +3.3 | +0.5, +0.1 |
| 6 receipts for a goroutine, the first on the reader's thread | −0.6, +0.2 | −2.9, −1.9 | +1.8, +2.0 | −0.8, −0.1 |
| the gateways keep to 8 cores | −1.4, −3.5 | −1.5, −2.5 | −3.6, −3.0 | +0.1, +1.0 |
| the sequencers have 14 cores | +3.0, −1.6 | −1.9, −4.1 | −1.2, −0.2 | +0.4, +1.3 |
| the load keeps to the last cores | −4.5, −1.1 | −13.1, +0.2 | −1.4, −0.4 | −0.1, +1.1 |
| time slices of 1 ms, not 0.1 | +1.4, −0.6 | +4.1, −0.1 | −0.7, −1.3 | −1.8, −0.5 |
| chains, members and oracles are nice by 19, as groups too | −1.1, +1.6 | −6.2, −1.7 | −0.1, +0.3 | 0, +0.4 |

**Wrong guesses.** Batches of one pass did take 0.14 ms off recovery, but the waits for a pass and for the frame took most of that back. We expected idle threads that spin on every core to show
what halted virtual cores cost. They gave 6.2 / 16. And a shelf of commits of 3 to 6 ms, which looked like a lost wake-up, was the disk: all three sequencers slept in an fsync.

## The second sweep

This is `5f720cea` with [other switches](one-request-second.patch), on a quiet host. Every request was served, and every audit was clean. With the switches at random, four runs of 38 s at 40,000 a second gave
4.0 / 10.1, 3.6 / 7.8, 4.0 / 8.5 and 3.7 / 7.8, with at most 1.7 cores withheld. Two of 25 s at 80,000 gave 8.5 / 24 and 10.4 / 28, but the second lost 3.1 cores, and does not count.
Two standard deviations are 0.9 for p50 and 2.4 for p99 at 40,000, from 720 slots, and 5.0 and 6.7 at 80,000, from 196. We did not time the kept changes together, against the floor.

| | p50; p99 | processor time | at 80,000 |
| --- | --- | --- | --- |
| a check starts at 16 transactions | −2.9; −3.5 | sequencers +6.5 | 0; −1 |
| **28 frames in a round trip of under 8 ms** (kept) | −1.2; −1.6 | sequencers +0.8 | −4; −1 |
| the gateways keep to their own ten cores | −2.5; −7.6 | gateways −2.4 | **+8; +8** |
| the sequencers have twelve cores | +1.0; −2.8 | | −2; −3 |
| the load keeps off the sequencers' cores | +0.8; −0.5 | | −5; +1 |
| 8 receipts for a goroutine, the first on the reader's thread | −1.2; −0.3 | gateways +1.7 | −3; −4 |
| a checker yields its core once, at its start | −1.4; −1.3 | | +3; +6 |
| it yields at each four keys | +0.5; +0.5 | | +1; +5 |
| a gateway yields at each pass | +1.7; +2.1 | gateways +3.7 | −5; −10 |
| a signer yields at its start | 0; +0.2 | | +4; +10 |
| the leader parses a small entry before its commit | −0.6; −0.1 | | +3; 0 |

- **Ten cores for the gateways alone gain most at p99, and are not kept.** They lose as much at 80,000, and would lower the ceiling, which we had no time to measure.
- **The earlier check is worth keeping, and is [not in use](early-check.patch).** With it, `TestAGatewayCannotNameAFalseSender` hung under the race detector. That test's node has no event loop, so its
  checker blocks once it ends an awaited check, and an early start leaves later frames unchecked. Without AVX-512 that could happen anyway, so the test now queues both frames first. The patch has not been tried with that.
- The first sweep's gain from yielding did not come back on a quiet host.
- The first sweep's pace, tried as 28 frames at any distance, failed three models of overload, since small frames filled the send window. A window of 48 frames failed three tests too. So a distant leader keeps 14.

## Shapes that nobody had tuned for

Each is one run of 6 s on 16 cores of a busy Xeon, with AVX-512 turned off and the data in memory. They show costs, and no p99. Every audit was clean.

| | a second | p50, ms | gateways' cores | sequencers' | what stood out |
| --- | --- | --- | --- | --- | --- |
| steady.json | 1,000 | 1.1 | 0.4 | 1.6 | |
| 18,000 connections | 30,000 | 2.8 | 2.7 | 4.0 | Looking for late input is 1% of a gateway. |
| one connection | 30,000 | 4,500 | 2.0 | 4.2 | It is read at `connection_rate`, which makes 13,000 a second. |
| eight senders | 30,000 | 2.1 | 2.8 | 4.8 | |
| all bound | 30,000 | 2.4 | 2.9 | 5.3 | A fifth of the leader's loop parses small entries after their commit. |
| 6 legs | 6,000 | 1.8 | 2.1 | 4.4 | 2.7% were refused. We did not look why. |
| 16 legs on 32 chains | 2,000 | 2.2 | 1.7 | 3.6 | |
| 32 chains | 20,000 | 2.6 | 2.2 | 4.4 | Release 7's `ClockLeads` is a ninth of the leader's loop. |
| 20 kB of data | 2,000 | 1.8 | 1.4 | 3.0 | Growing buffers and collecting them are 11% of a gateway. |
| 100 kB of data | 400 | 3.8 | 1.1 | 1.9 | **There they are 18%.** Hashing takes 0.7 ms twice, and cannot be divided. |

- **Large messages now reuse their memory**, from pools by powers of two, so that no small message holds a large buffer. `BenchmarkReadAMessage` went from 60 to 28 µs for 40 kB, and from 380 to 160 µs for
  250 kB. It allocates under 1 kB, where it took 116 and 535. With 100 kB of data the gateways took 0.88 cores, against 1.06 and 1.22. With 20 kB it was 1.51 against 1.41 and 1.55, which shows nothing.
- **The leader divides a check by its bytes too.** It hashed a bundle of 16 of the largest transactions on one core, for 7.1 to 8.7 ms, while all later entries waited. That now takes 2.5 to 4.2. A gateway still uses one core.
- `ClockLeads` stays. It costs 2% of that leader, and a cache would let a step of a clock go unseen for some entries.

## What release 7's fixes cost

- **A receipt:** two quiet runs gave 4.0 / 8.4 and 4.1 / 8.3, and one of release 6 gave 3.8 / 7.8. The gateway's stages were the same, so its new pipeline costs nothing that we can see.
- **The book:** in seven runs each on two cores, `BenchmarkBook` was busy for 1.7 to 2.1 µs a request before, and 1.7 to 2.5 after, with medians of 1.86 and 1.98. By the profile, the largest new item was the
  penalty's general product, with 4% of the pass. An amount of one word now takes one multiplication, which leaves 2.7%.
- **The engine's check of a seal** loaded the path of each changed value again. It now looks in the old forms of the nodes that the seal replaces. In `BenchmarkOldValues`, 10,000 values take 27 ms and 0.5 MB,
  against 55 ms and 13 MB. **The whole benchmark cannot show that.** Side by side on four cores each, at 11,000 offered, release 6 did 9,224 and 9,177 legs a second, release 7 did 8,867 and 8,990, and the new
  check 8,845. Our first design asked each trie just before it changed a value. That gave 9,129, but it put the work on the seal's one serial thread, and wrapped the library's tries.

## What stands in the way

| in the way | the measurement | what would move it |
| --- | --- | --- |
| **The disk's part** | The wait for the entry and the commit are 2.0 of 3.9 ms, and 4.4 of the slowest requests' 8.5. | One write for each commit, on a device of the logs' own. |
| **A dozen stages of 0.1 to 0.3 ms** | Their least is 1.0 ms together, and they take 1.9. No switch moved p50 by over 5%, and most of what a stage gains, the next one's wait takes back. | Fewer hops between threads, each of which has been tried. |
| **The book and the signature come after the commit** | They take 0.43 ms, and 0.8 in a burst. | Deciding beside the commit, which needs a book that can undo. We did not build that. |
| **At 80,000, cores** | Recovery is near [its roofline](cost-of-a-gateway.md#the-roofline), and the rest of each profile is flat. | A machine for the gateways. |
