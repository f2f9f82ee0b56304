# When an entry leaves, and what else the leader's path waits for

**Decided:** An entry leaves when the leader's own write ends, when the followers have committed without it, or after 1 ms. Entries
to distant followers are spread over the round trip. The gateways get cores of their own. **On a shared disk, the pace gained
nothing measurable**, and the leader's loop misses its goal of 1.5 µs a request.

## The roofline

Let a write take f, and the two hops h. A frame that met idle disks would need f + h. Under load it also waits for half a write
in progress, so 1.5 f + h is the least: about 1 ms if f is 0.5 and h 0.2. The fixed spacing of 0.9 ms added 0.45 to that, whatever f was.

## The sweep

One network at 40,000 a second drew each of ten factors anew every 0.4 s, for about 105 slots in each of three runs, and a regression
gives each effect ([the switches and the script](entry-pace.patch)). The machine had 32 virtual cores without AVX-512, and one disk.
At that commit a write was two fsyncs in series, the log's and its anchor's. The host withheld up to 8.6, 0.6 and 0.8 cores, so the
first run does not count for latency. In the other two, a frame's mean times in ms were:

| a write | queue | commit | permit and check | book | signature | the gateway's wait: p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1.07; 1.15 | 0.78; 0.83 | 2.13; 2.43 | 0.08; 0.07 | 0.21; 0.24 | 0.36; 0.39 | 4.1 / 8.4; 4.6 / 9.4 |

The effects are in percent, for the three runs. Differences under about 5% in time are noise.

| in place of the chosen design | the gateway's p50 | its p99 | the leader's processor time |
| --- | --- | --- | --- |
| an entry every 0.9 ms | −13, −3, +2 | −15, −6, −3 | +3, 0, +1 |
| at least 0.35 ms between entries | −5, −1, +3 | −9, −5, +2 | +2, 0, +2 |
| at least 0.6 ms | −18, −4, +3 | −21, −3, −2 | +4, 0, +2 |
| one uncommitted entry at a time | +4, +6, +21 | −2, +1, +14 | −12, −10, −12 |
| the loop writes the appends itself, with no wake-up | +1, −1, +5 | +5, −3, +10 | +1, −3, −1 |
| a check starts at 12 transactions, before the proposal | +15, −1, +2 | +19, −4, +3 | +6, +11, +12 |
| no parsing beside the commit | +5, +2, +7 | +6, +1, +7 | −3, −2, −2 |
| a follower does not yield its thread to the write | −5, +1, +1 | −12, −3, 0 | −1, −1, 0 |
| no garbage collection in sequencers (a bound) | −4, +3, −1 | −5, +1, −7 | 0, +1, −1 |
| no checkpoints (a bound) | −1, +1, −6 | 0, −1, −5 | 0, −2, −3 |
| no division of the cores | −4, +4, +13 | −4, +8, +9 | +1, +2, +3 |
| **the checker runs the loop when it ends last** (kept) | −1, −2, −4 | +4, 0, −1 | +2, +1, 0 |
| **ten cores for the gateways alone** | −2, −12, +2 | +1, −17, +1 | +1, 0, +1 |

- **The disk is the path.** With writes of 1.1 ms, following the disk is a spacing of 1 ms, so the first row compares like with like.
  We kept it since it needs no tuning for a quicker disk. That gain is not measured.
- A commit takes two writes, because a follower's disk is as busy as the leader's, and out of step with it. With one entry at a
  time it fell by 6 to 23%, and the queue grew by more. We expected entries every 0.45 ms to save about 0.2 ms. In one later run on a busy
  machine with AVX-512, where a write took 0.8 ms, the leader's stages gained 2%, and the gateway's p50 lost 8%. Every 0.2 ms gave
  5% and 7%, for a tenth more processor time. A spacing of 0.9 ms again made no difference.
- The check already ends before the commit. Collections and checkpoints do not make the tail.
- Cores of their own cut the p99 of the gateways' decoding by 21, 25 and 41%. We let the gateways also use the last twelve cores,
  since they need over ten at 100,000 a second. That variant was not measured.

## Wake-ups

A frame wakes seven threads in turn: the leader's reader, a link's writer, the follower's reader, its writer after the fsync, the
leader's reader of acknowledgements, the signer, and the gateway's reader. A permit used to add three. The links' writers stay,
since saving them gained nothing and lengthened the loop by a fifth.

## Distant followers

At most 16 small entries were in flight. With a round trip of 80 ms they left in a bunch, and frames then waited for most of another.
Up to 32 more may now be on their way, at even intervals.

## Slow disks

One commit that found the disks idle shrank the commit margin below two writes, so the next was late and cost two more. The margin now
stays at what the measured writes need. `TestAFailoverThatNeedsASlowDiskTakesOneTermAndEightWrites` showed that.

## The loop

It takes 11 µs a request at 40,000 a second, and took 4.9 µs at 77,000. Profiles put about half of that in the book, and the rest in
Raft and in many small things for each entry. We did not give the book a thread: that adds two wake-ups to each receipt, and the loop
is not the limit below about 200,000 a second. Joined frames are no longer copied, which was about a fifth of the leader's garbage.
