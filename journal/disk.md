# Sixteen nodes on one disk

**Problem.** With [memory](runtime.md) mended, steady.json's p99 on one machine was still 16 to 30 ms. We logged every fsync
over 5 ms, every turn of a loop over 4 ms and every collection, and laid them beside the runs of slow requests in the history.
Most of those had all three sequencers in an fsync of 10 to 30 ms at once. The disk gives 300 MB/s and 10,000 operations a second.
A trace of the block layer, by process and by 100 ms, showed who was using it up.

| cause | how we knew | change |
| --- | --- | --- |
| Operations | 10,300 a second, flat: each fsync is data, inode and flush | Entries leave 1 ms apart, not 0.7: 7,700 a second, for about 0.2 ms more at the median |
| Three checkpoints at once, at 100 MB/s each | their logs; a random interval does not keep them apart | Replicas say when they are saving, and take turns |
| One checkpoint at 100 MB/s is still too much | seconds of 290 MB/s | 40 MB/s, and 10 for a chain, or faster if the log outgrows that |
| Paced writes reached the disk 2 MiB at a time | every oracle's rate was a multiple of 21 MB/s | Linux caches a large write in large pieces. Records are written 256 KiB at a time |
| **Removing files** | stalls 7.9 and 8.9 s apart, exactly as the discards were; each prune freed 600 MB in 0.3 s | A removed file is truncated 2 MiB at a time, unless it has a reader or another name |

One run after each step, on a host whose other tenants came and went, so the table shows a direction and no more.

| after | p99, ms | worst 10 s | p99.9 |
| --- | --- | --- | --- |
| turns | 15.8 and 30.4 | 22.8 and 43.1 | 29 and 48 |
| slower checkpoints, and earlier collections | 13.5 | 20.1 | 24 |
| 1 ms between entries | 15.3 and 14.1 | 23.8 and 17.7 | 30 and 23 |
| small writes, and gradual removal | 14.2 and 11.9 | 16.0 and 13.3 | 20 and 19 |
| the same code, once the host was quiet | 6.0, 5.4 and 8.8 | 6.6, 5.7 and 10.4 | 9, 8 and 13 |

**The cost.** A slower checkpoint is durable later, so a restart replays up to 15 s more of log.

**Tried and left.** An fsync of 32 kB took 0.60 ms as we do it, 0.40 with `O_DIRECT`, and 0.33 in a file written beforehand.
`O_DIRECT` would send a returning follower's reads to the device, on the leader's loop. Writing files beforehand doubles the
bytes, and reusing them helps only after the first prune; [we later did](reuse.md). Compression gains 7%, since the workloads' calldata is random.

**A wrong guess.** Every 17 s the whole machine was five times slower for 3 s, and we suspected our own pruning. The host was
withholding five to nine cores. The bench now reports stolen CPU time, so that nobody hunts for that again. A host can also [slow the memory](soak.md) and steal nothing.
