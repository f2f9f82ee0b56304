# Power cuts and stalls

The storage code runs on a file system interface of our own, so that tests can replace the disk with an in-memory one
that loses unsynced changes. A separate fault can stall the real disk. This work found four bugs, and both mechanisms
are still in use.

## The problem

Package `disk` had tests for reopening a log and for damage, but none for a loss of power. A killed process loses
nothing that it has written, so no test would have failed if an fsync had been left out. Yet state that is spread over
several files depends on the order of those fsyncs. Also, no test could make a disk stall, although stalls broke
promises.

## A file system that loses power

| option | why, or why not |
| --- | --- |
| Cut the power of real machines | It allows only a few cuts a minute, at moments that nobody chooses. It stays as an independent check. |
| Record a block device, or mount a FUSE file system | It needs root, so `make test` could not run it, and a block device shows only what one file system does. |
| Pebble's `vfs.MemFS` | The right model. But its interface has no exchange of two files, which `WriteFile` rests on. |
| **An interface of our own, `disk.FS`, and `memfs` behind it** | Chosen. The real storage code runs unchanged, and a power cut is simulated before every change. |

We weighed the first three options and did not build them. The interface has no measurable cost. In three alternating
runs, an append of 100 bytes took 1,300 to 1,342 ns before and 1,308 to 1,366 ns after, with the same single allocation.

`memfs` guarantees only what POSIX guarantees. A power cut keeps any subset of the unsynced pages, truncations,
creations, renames and removals. `memfs` also models a killed process: the next process sees every change, and a later
power cut can still take the unsynced changes away. `memfs` does not tear a page, fail an fsync, or run out of space.

## What the tests found

The tests in `internal/platform/disk/crash_test.go` draw random appends, syncs, truncations, prunes, resets, kills and
power cuts. After each power cut, everything that was synced must be there, and nothing that was durably truncated or
pruned may be there.

| bug | found by | fix |
| --- | --- | --- |
| `Prune` renamed its segments oldest first, and synced once. If a later rename outlived an earlier one, the log had a hole, and `Open` dropped **everything after it**: log records 7 to 9 were left, of a log synced up to 28. | the third run | sync the directory before each rename |
| A new log's first segment had no durable name, so a power cut could leave a log that began at log record 3. | the sixth run | sync when the log is made |
| `Open` made its directory without syncing the parent, so a whole synced log could vanish. A node's data directory was made the same way. | reading | `MakeDir` |
| A process could read a file that its killed predecessor had replaced but not synced, act on it, and lose it in a power cut. | reading | `MakeDir` also syncs a directory that exists, and every node calls it first |

The first two bugs need a file system that reorders the changes to one directory. The journal of ext4 does not reorder
them, so the old comment "oldest first, so that a crash leaves no hole" was true on ext4, but it rested on an unstated
assumption. The fix costs one more directory sync for each pruned segment.

**Planted bugs.** We left out, one at a time, each sync in a log, in `WriteFile`, in `MakeDir` and in `RemoveTree`, and
also the truncation in `Cut`. The tests caught 16 of those 17 changes within 200 runs, and most of them in the first
three runs. The last one was a sync that `MakeDir` had made unnecessary, and we deleted it. The bug that showed most
rarely was the missing sync before a recycled file is overwritten. It took 65 and 82 runs to show, so the 100 runs of
`make test` can miss it. Segments have random names, so a failure that involves two segments with the same first log
record may not repeat with its seed.

**What is not promised.** A crash during `Reset` may leave any consecutive range of the old log records, or an empty log
that starts at any number. Callers of `Reset` must cope with a log that does not fit their checkpoint.

## The stall fault

The stall fault makes the wrapper around the real file system block both before and after each change, so a write that
is already under way does not return either. Freezing a real file system would need root, and would stop every node on
the machine. Outside a stall, the fault's check costs two atomic loads. A node that is asked to stop ends its own stall,
because some roles write to the disk as they shut down.

A real stall also blocks a log line if stderr is a file on the stalled disk, and the event loop does write log lines. So
log lines go through a queue of 1 MiB, and lines that do not fit are dropped and counted. The runtime prints a panic
directly, without the queue. The price is that the lines still in the queue are lost when the process is killed, or when
it panics outside its main goroutine.
