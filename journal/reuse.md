# Writing over old files

**Problem.** After [the disk](disk.md) had been paced, double.json still missed 15 ms, and worsened as it went on. In the steady state the nodes freed some 200 MB/s for
half of the time. Each freed block is reported to the device, each new one makes an fsync write the inode too, and each new page of cache must be found and cleared.

**Change** (`internal/platform/disk/reuse.go`). A pruned segment is renamed, and later written over as the newest. A checkpoint is written over the one before last, and the two names
are exchanged. A file that has a reader or a second name is never reused. A log makes a file only when it has no spare, so its peak size stays about the same.

Old bytes now lie behind the last record, and clients chose most of them. The record's number in the checksum stops an accident, but not a forgery that is planted where a
later log may end. So each segment has a random salt, in its name. That is version 2 of the format.

| worst 10 s, ms; `a15c443` against `71e02e2` | freeing | reusing |
| --- | --- | --- |
| double.json on machine A, one run each | 22.6 | 7.9 |
| its fsync, p50 and p99 | 0.49, 4.1 | 0.39, 1.4 |
| 55,000 a second for 120 s on machine B, alternately | 22.7, **133**, 23.3 | **61**, 23.6, 17.7 |
| its fsync at p50 | 0.93, **1.69**, 0.95 | **1.32**, 0.69, 0.72 |

The runs in bold lost eight to ten cores to their host. On B, which is short of cores at that rate, the fsync is a quarter faster, but **the tail shows no gain above the noise**.
The gain on A rests on one pair of runs, and **did not repeat**: three later runs at `596e817` had 30, 36 and 20 ms. We keep it for the quicker fsync.
Nor did it mend [the soak](soak.md), for which it was made.

**The cost.** A format change; a disk that shrinks only at the second prune after `retain_mib` is lowered; and Linux charges the sequencers with up to a quarter more bytes written.
An independent review found three faults in it, and an older one beside it; see [bugs](bugs.md).
