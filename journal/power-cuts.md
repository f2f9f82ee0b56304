# Power cuts and stalls

**The problem.** Package `disk` had tests for reopening and for damage, but none for a loss of power. A killed process
loses nothing that it wrote, so no test would have failed if an fsync had been left out. State that is spread over several
files depends on the order of those fsyncs. And nothing could make a disk stand still, although stalls broke promises.

## A file system that loses power

| option | why, or why not |
| --- | --- |
| Cut the power of real machines | A few cuts a minute, at moments that nobody chooses. It stays as an independent check. |
| Record a block device, or mount a FUSE file system | It needs root, so `make test` could not run it, and a block device shows only what one file system does. |
| Pebble's `vfs.MemFS` | The right model. But its interface has no exchange of two files, which `WriteFile` rests on. |
| **An interface of our own, `disk.FS`, and `memfs` behind it** | Chosen. The real storage code runs unchanged, and a cut is checked before every change. |

The first three were weighed, not built. The interface costs nothing that can be measured: an append of 100 bytes took
1,300 to 1,342 ns before and 1,308 to 1,366 ns after, in three alternating runs, with the same one allocation.

`memfs` promises only what POSIX does. A cut keeps any subset of the unsynced pages, truncations, creations, renames and
removals. It also models a process that is killed: the next one sees every change, and a later cut can still take them
away. It does not tear a page, fail an fsync, or run out of space.

## What the tests found

The tests in `internal/platform/disk/crash_test.go` draw appends, syncs, cuts, prunes, resets, kills and power cuts. After each
power cut, all that was synced must be there, and nothing that was durably cut or pruned.

| bug | found by | mend |
| --- | --- | --- |
| `Prune` renamed its segments oldest first, and synced once. If a later rename outlived an earlier one, the log had a hole, and `Open` dropped **everything after it**: records 7 to 9 were left, of a log synced up to 28. | the third run | sync the directory before each rename |
| A new log's first segment had no durable name, so a cut could leave a log that began at record 3. | the sixth run | sync when the log is made |
| `Open` made its directory without syncing the parent, so a whole synced log could vanish. A node's data directory was made the same way. | reading | `MakeDir` |
| A process could read a file that its killed predecessor had replaced but not synced, act on it, and lose it in a cut. | reading | `MakeDir` also syncs a directory that exists, and every node calls it first |

The first two need a file system that reorders the changes of one directory. The journal of ext4 does not, so the old
comment "oldest first, so that a crash leaves no hole" was true there, but it was an unstated assumption. The price of
the mend is one more directory sync for each pruned segment.

**Planted bugs.** Each sync on the path of a log, of `WriteFile`, `MakeDir` and `RemoveTree` was left out in turn, and so was
the truncation in `Cut`. The tests caught 16 of 17 within 200 runs, most of them in the first three. The last one was a
sync that `MakeDir` had made needless, and it is deleted. The rarest, the sync before a spare file is written over, took
65 and 82 runs, so the 100 runs of `make test` can miss it. Segments have random names, so a failure that involves two
segments with the same first record may not repeat with its seed.

**What is not promised.** A crash during `Reset` may leave any run of the old records, or an empty log with any number.
Its callers must cope with a log that does not fit their checkpoint.

## The stall fault

A stall is a gate in the real file system, before and after each change, so a write that is under way does not return
either. Freezing a real file system would need root, and would stop every node on the machine. Outside a stall the gate
costs two atomic loads. A node that is asked to stop ends its own stall, since some roles write as they end.

A real stall also holds up a log line, if stderr is a file on that disk, and the event loop logs. So lines go through a
queue of 1 MiB, and those that do not fit are counted. A panic is printed by the runtime, past the queue. The price is that
lines still in the queue are lost when the process is killed, or panics outside its main goroutine.
