# What a log may believe after a failed fsync

**Problem.** After a failed writeback, Linux serves the unwritten pages from its cache, and a later fsync succeeds without
writing them. A restarted node took them for durable, and lost final blocks at the next reboot
([bug 1304](bugs/1304-failed-fsync-is-taken-for-durable.md)).

| option | verdict |
| --- | --- |
| Drop the file from the cache when an fsync fails | It would cover every file, at no cost. But a process that is killed inside the failing fsync uses up the error and drops nothing, and that is how a node on a hanging device usually ends. |
| Drop every segment from the cache before it is read | Every restart would read all logs from the device, as after a power cut. And the kernel may ignore the advice. |
| Give the sequencers' log an index, to prove its synced end | Another write on the path of every receipt, and an fsync each second. |
| **Write the unproven records again** | Chosen. It relies on no advice, and keeps the records. With an index these are only the unsynced ones. |

Only the chosen option was built. For a log without an index, the first idea was to write its last 64 MiB again, which
rested on a bound that only the Raft log has. Such a log now syncs each segment before it begins the next, so only the last
is in doubt. The load generator's histories got an index, so that they never wait for that fsync.

The simulated file system could not show this bug, since a failed sync left its pages dirty. `FailedWriteBack` now models it.
