# Sixteen nodes on one disk

When all nodes share one disk, background writes delayed the fsync of the sequencers' log. We rate-limited checkpoints,
made writes smaller and removed files gradually. Those ideas still hold, but
[state-by-lifetime.md](state-by-lifetime.md) replaced the full checkpoints, [wait-once.md](wait-once.md) the interval
between entries, and [log-has-the-disk.md](log-has-the-disk.md) the fixed rate of writeback.

## The problem

After we had fixed [the use of memory](runtime.md), steady.json's p99 on one machine was still 16 to 30 ms. We logged
every fsync over 5 ms, every iteration of an event loop over 4 ms and every garbage collection. We then compared those
times with the stretches of slow requests in the bench's history. During most of those stretches, all three sequencers
were in an fsync of 10 to 30 ms at once. The disk does 300 MB/s and 10,000 operations a second. A trace of the block
layer, broken down by process and by 100 ms, showed what was using the disk up.

## The causes and the changes

| cause | how we knew | change |
| --- | --- | --- |
| Too many operations | 10,300 a second, flat: each fsync is data, inode and flush | Entries leave 1 ms apart, not 0.7: 7,700 a second, for about 0.2 ms more at the median |
| Three checkpoints at once, at 100 MB/s each | their logs; a random interval does not keep them apart | Replicas announce when they are saving, and save one at a time |
| One checkpoint at 100 MB/s is still too much | seconds of 290 MB/s | 40 MB/s, and 10 for a chain, or faster if the log outgrows that |
| Rate-limited writes reached the disk 2 MiB at a time | every oracle's rate was a multiple of 21 MB/s | Linux caches a large write in large pieces. Log records are now written 256 KiB at a time |
| **Removing files** | stalls 7.9 and 8.9 s apart, exactly as the discards were; each prune freed 600 MB in 0.3 s | A removed file is truncated 2 MiB at a time, unless it has a reader or another name |

We made one run after each step, on a host whose other tenants came and went, so the next table shows only a direction.

| after | p99, ms | worst 10 s | p99.9 |
| --- | --- | --- | --- |
| one checkpoint at a time | 15.8 and 30.4 | 22.8 and 43.1 | 29 and 48 |
| slower checkpoints, and earlier collections | 13.5 | 20.1 | 24 |
| 1 ms between entries | 15.3 and 14.1 | 23.8 and 17.7 | 30 and 23 |
| small writes, and gradual removal | 14.2 and 11.9 | 16.0 and 13.3 | 20 and 19 |
| the same code, once the host was quiet | 6.0, 5.4 and 8.8 | 6.6, 5.7 and 10.4 | 9, 8 and 13 |

**The cost.** A checkpoint that is written more slowly becomes durable later, so a restart replays up to 15 s more of
log.

## What we tried and did not keep

An fsync of 32 kB took 0.60 ms in our way of writing, 0.40 ms with `O_DIRECT`, and 0.33 ms in a file that had been
written beforehand. With `O_DIRECT`, the reads for a returning follower would go to the device, on the leader's event
loop. Writing files beforehand doubles the bytes written. Reusing old files helps only after the first prune, though
[we later did that](reuse.md). Compression gains only 7%, because the workloads' calldata is random.

## A wrong guess

Every 17 s the whole machine was five times slower for 3 s, and we suspected our own pruning. In fact the virtual
machine's host was withholding five to nine cores. The bench now reports stolen CPU time, so that nobody hunts for that
cause again. A host can also [slow the memory down](soak.md) without stealing any CPU time.
