# A poll round's own thread recovers its senders, and rounds overlap

The thread that has read some requests recovers their senders and sends their frame, while another goes on reading. That
halved a request's time in the gateway, at the same processor time. This design still holds.

## The problem

At 40,000 requests a second and without AVX-512, a request took 1.0 to 1.2 ms from its decoding to its frame, and 5 to 7 ms at
p99. Each gateway had one worker, which divided a batch among several goroutines and waited for all. So a request waited
for the batch before its own, for a thread to wake, and for the slowest share. The longer a batch took, the longer was the next.

## The roofline

Each of two gateways gets 26,000 signatures a second. With AVX2 a *pass* recovers four, and takes about 75 µs on a Xeon and
by our estimate 100 µs on the EPYC of the benchmark, however many of its lanes are in use.

| | µs |
| --- | --- |
| four signatures arrive in 150 µs, so one waits on average | 60 |
| reading and decoding three requests | 45 |
| hashes, and one pass | 90 to 120 |
| encrypting and sending the frame | 30 |

So about 0.25 ms is the least with full passes. Recovering each request at once would take 0.15 ms, and three times the
processor time. Recovery is half of a gateway's profile, so we kept the passes full.

## The design

- **No request waits for a thread to wake.** The round's thread keeps what it has read. If that takes over two passes, it
  starts another goroutine for the next round. Whichever of the two is ready first makes that round, so a thread that the
  kernel is slow to run holds up nothing.
- **Batches overlap, and leave in order.** A batch has at most three passes while the queue is short. The worker that finishes
  the oldest batch passes on all that are ready.
- **A round takes only whole passes.** Of five signatures, four leave a pass sooner, and one waits for the next round.

## Results

Runs of 6 s with 300,000 accounts, in turn, on a 32-core EPYC without AVX-512. Receipts still waited for their chains. The
first two figures are `keelhaul_gateway_decode_seconds`, whose buckets are a factor of 1.5 apart. A star marks a run from which
the host withheld over three cores.

| | mean, ms | p99, ms | gateways, cores |
| --- | --- | --- | --- |
| one worker | 3.48*, 1.20, 1.04 | 24.6*, 7.3, 4.9 | 4.20*, 4.35, 4.19 |
| **overlapping rounds** | 0.81*, 0.61, 0.51 | 4.9*, 3.2, 2.2 | 4.37*, 4.40, 4.21 |
| the same, with partly empty passes | 0.69, 0.62, 0.52 | 4.9, 3.2, 2.2 | 4.48, 4.52, 4.49 |
| the same, with rounds 50 µs apart and not 150 | 0.75, 0.63*, 0.47 | 4.9, 3.2*, 2.2 | 4.30, 4.25*, 4.20 |
| the same, with nine threads and not six | 0.80*, 0.59*, 0.56 | 4.9*, 3.2*, 3.2 | 4.49*, 4.46*, 4.41 |
| one worker, at 100,000 a second | 39*, 38, 29 | 281*, 281, 125 | 6.4*, 7.3, 7.4 |
| **overlapping rounds**, at 100,000 | 47, 13, 4.4 | 281, 125, 25 | 8.0, 8.1, 8.1 |

All rows but those with one worker also [reuse their memory](gateway-garbage.md). Whole passes save 0.1 to 0.3 cores, and
cost no time. The spacing no longer matters at this load, because a round takes longer than that.

## What was tried before

[Overlapping batches](overlapping-recovery.patch) and [four threads in fixed turns](poll-threads.patch) were each tried and
dropped: they cost 0.3 to 0.8 cores, and the receipt came no sooner while it waited for a dozen other things. Both woke a
thread for every batch, and left passes partly empty.

## A sweep of what is left

Once receipts left at the commit, one network switched eight remedies on or off at random every second, as in
[tail.md](tail.md). These are the effects in percent, from 144 seconds of three runs at 40,000 a second on that EPYC. The host
withheld up to 3.0, 7.5 and 0.6 cores, so the errors are wide: 8.6 for p50, 9.6 for p99, and 0.8 for processor time.

| | p50 | p99 | processor |
| --- | --- | --- | --- |
| another thread takes the next round after one pass, not two | −7.2 | −3.9 | +1.9 |
| 4 receipts for a goroutine, not 16 | −0.7 | −0.1 | +2.0 |
| frames are not paced | +9.6 | +13.1 | +0.5 |
| four more threads | −5.8 | −5.1 | 0.0 |
| a timer slack of 1 µs | +4.0 | +3.8 | +0.5 |
| gateways have 12 cores apart from chains, members and oracles | −1.3 | −4.9 | −0.2 |
| chains have the usual time slices | +3.3 | +6.4 | −0.5 |
| chains, members and oracles are nice by 10 | +12.6 | +12.5 | +0.3 |

None is a proven gain, so none was kept. **We had guessed wrongly** that sending every frame at once would help: the pace costs
nothing at these round trips. In the quiet run, receipts took 4.1 ms at p50 and 9.2 at p99, of which decoding to frame was 0.38
and 2.2. An earlier trial timed the way from the leader's answer to the written receipt: 0.34 ms in the mean, when an
answer had about 20 receipts. Two thirds of a receipt's cost is the kernel's send. **So both stages miss the aim of 0.1 ms.**

At 100,000 a second, the quiet one of three such runs served everything, at 49 / 532 ms. The other two, with 5.1 and 2.8 cores
withheld, served 78 and 93%. Gateways took 8.4 cores, all nodes 19, and the load 5.3. Decoding to frame took 4.8 ms at p50,
and a commit 8.6. So the limit is no longer one worker, but the machine's processor time, of which recovery is about a fifth.

A request is never divided among workers. So one with 16 legs takes four passes in a row, where two threads used to share them.
