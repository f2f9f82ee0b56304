# Overwriting old files

A log recycles its pruned segments instead of deleting them and creating new files. That makes an fsync about a quarter
faster, but the gain in tail latency did not repeat. Logs still recycle their files, except for settlement's
([log-has-the-disk.md](log-has-the-disk.md)).

## The problem

After we had rate-limited the writes to [the disk](disk.md), double.json still missed 15 ms, and got worse as the run
went on. In the steady state, the nodes freed some 200 MB/s of files for half of the time. Each freed block is reported
to the device. Each newly allocated block makes an fsync write the inode too. And each new page of the page cache must
be found and cleared.

## The change

The code is in `internal/platform/disk/recycle.go`. A pruned segment is renamed, and is later overwritten as the newest
segment. A checkpoint overwrites the checkpoint before last, and the names of the two files are then exchanged. A file
that has a reader or a second name is never reused. A log creates a file only when it has no recycled file, so the log's
peak size stays about the same.

Old bytes now lie behind the last log record, and clients chose most of those bytes. Each log record's checksum covers
its number, which prevents old bytes from being accepted by accident. But it does not prevent a forged log record that a
client plants where a later log may end. So each segment has a random salt, which is part of its name. That is version 2
of the log's format.

## Measurements

| p99 of the worst 10 s, ms; `a15c443` against `71e02e2` | freeing | reusing |
| --- | --- | --- |
| double.json on machine A, one run each | 22.6 | 7.9 |
| its fsync, p50 and p99 | 0.49, 4.1 | 0.39, 1.4 |
| 55,000 a second for 120 s on machine B, alternately | 22.7, **133**, 23.3 | **61**, 23.6, 17.7 |
| its fsync at p50 | 0.93, **1.69**, 0.95 | **1.32**, 0.69, 0.72 |

The runs in bold lost eight to ten cores to their host. Machine B is short of cores at that rate. There the fsync is a
quarter faster, but **the tail shows no gain above the noise**. The gain on machine A rests on one pair of runs, and
**did not repeat**: three later runs at `596e817` had 30, 36 and 20 ms. We keep the change for the quicker fsync. The
change also did not fix [the soak](soak.md), for which it was made.

## The cost

The format changed. After `retain_mib` is lowered, the space on disk shrinks only at the second prune. Linux also counts
up to a quarter more bytes written by the sequencers. An independent review found three bugs in the change, and an older
bug beside it; see [bugs.md](bugs.md).
