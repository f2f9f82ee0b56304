# What the other writers do to the log's fsync

**Found:** the largest burst on the device was no write. The members' scrubbers made the kernel read megabytes ahead. All background writes
together add only 0.3 ms to the p99 of an fsync. **Decided:** scrub in small pieces without readahead, and write background pieces at random moments.

## The problem

The slowest 1% of receipts met a slow fsync of the sequencers' log four times as often as other receipts did. We guessed at bursts of seals, copies,
checkpoints and deletions.

## The roofline

The device has one queue and no forced unit access, so an fsync is a write and a flush, behind whatever is queued. We timed three logs that each write
16 KiB and call `fdatasync` every 0.5 ms, on blocks that were written before. The table has the second of the three, which is what a commit waits for. Beside them
32 writers wrote 156 MiB/s in bursts every 100 ms, in groups of three at the same instant, as the members do. The variants took turns in slots of 0.4 s, for six
runs of 30 s on a 32-core AMD virtual machine that ran nothing else, with ext4 and no journal.

| background | p50, ms | p99, ms, in each run |
| --- | --- | --- |
| none | 0.33 to 0.37 | 0.62, 0.60, 0.57, 0.59, 0.59, 0.54 |
| as before: 256 KiB every 2 ms | 0.33 to 0.39 | 1.24, 0.83, 0.85, 0.96, 0.90, 0.76 |
| that, on blocks that were written before | 0.33 to 0.37 | 0.75, 0.77, 0.87, 0.86, 0.88, 0.73 |
| that, with one piece at a time in all writers | 0.34 to 0.38 | 1.20, 0.69, 0.67, 0.74, 0.71, 0.63 |
| **256 KiB, evenly and out of step** | 0.33 to 0.40 | 1.06, 0.72, 0.69, 0.74, 0.82, 0.64 |
| 128 KiB, so | 0.34 to 0.39 | 0.91, 0.69, 0.65, 0.71, 0.74, 0.64 |
| 64 KiB, so | 0.35 to 0.40 | 0.91, 0.69, 0.70, 0.70, 0.78, 0.64 |
| only settlement's log: 100 appends a second, each with two fsyncs | 0.32 to 0.38 | 0.70, 0.72, 0.72, 0.70, 0.75, 0.64 |
| only deletions, which discard 100 MiB/s | 0.32 to 0.35 | 0.64, 0.64, 0.66, 0.64, 0.71, 0.75 |

So the whole prize is 0.3 ms, and spreading takes half of it. A lock among all processes gains no more, and would let one paused node hold up the others. Smaller pieces
gain at most 0.15 ms more, for twice the requests. On a busy Intel machine, pieces of 1 MiB gave a p99 of 2.3 ms, against 1.2.

A log's background loop now sleeps for a random time before each piece, and holds no lock meanwhile, so a `Sync` never waits for that pause. In a trace of all
file operations under steady.json, a piece of a member's copy was under way at the start of 43% of the slowest 2% of fsyncs, and of 16% of all. Afterwards it
was 31% against 23%, and 27% against 24%. Those runs shared their disk with other work, and other changes lie between them.

## The reads

We first left reads out of that comparison, since no node should need the device for any. But each node reads its blocks over and over to find damage, and a
member drops its copies from the page cache after two segments. The scrubber read a whole block at once, up to 16 MB, and the machine's `read_ahead_kb` is 8,192.

A trace of the block layer showed the nodes issuing **42 reads of 3.4 MB on average in 10 s**. A slow read of a copy was under way at 6.2% of the slowest fsyncs, and
at 0.4% of all. That begins when the first segments leave the cache, about 10 s into a run, and would grow until the scrubbers of all chains and of the record read from the device.

A scrubber now reads one log record or 128 KiB at a time, and first asks the kernel for exactly that range, which starts no readahead. So does any read of a part of an
uncached record, which a client's look-up could otherwise turn into 8 MiB. We kept readahead for whole records, because a rebuild reads them in order.

The same trace then showed 1,415 reads of 89 kB on average, and none of 256 KiB or more. We did not time the gain in receipts' latency by itself.

With 64 chains each member scrubbed 64 MiB a second, and so did the chains together. They now share the rate of six chains.

## Wrong guesses

- That deletions hurt, on a file system that discards. They cost nothing that we could measure.
- That fresh blocks hurt. They do so only on a new machine's first run.
- Our first loop forgot that it had a large backlog as soon as one piece was written, and then backed off. An existing test showed it, in some runs only.

## At 100,000 a second

There the nodes wrote 650 MB/s, and the median fsync took 2.2 ms on a shared disk. No pacing helps a device that is full: see [the bytes](bytes-behind-the-receipt.md).
