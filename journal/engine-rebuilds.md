# An engine that is damaged, and what may replace it

**Problem.** go-ethereum drops the errors of its database, so one bad sector made a false balance final (bug 4001). And the node treated the engine as a cache,
which any copy of a state could replace, although only the engine has old receipts, logs and states (bug 4004).

**Choice.** No failed read returns to the library. A copy replaces an engine's blocks only if nothing else can continue them, and the old database is set aside.

## Where to notice a failed read

| option | what it sees | what it misses |
| --- | --- | --- |
| Wrap the database (built) | Every read of the library, and Pebble's panics in those | Pebble's own reads |
| Wrap Pebble's files (built) | Failed reads at the start and in merges, which Pebble would repeat for ever | Bad checksums, and the append-only files |
| Keep the note of a crash (built) | A bad checksum in a merge, which panics on Pebble's goroutine | It needs systemd to start the engine again |
| Check each state's error where it is used | What returns one | The flat copy and all accessors of blocks, which return none |

The library opens its database itself. Swapping it after `eth.New` would race with the library's goroutines, and leave the start unwatched. The constructor of a live
tracer is the one function of ours that runs in between, so the swap is made there. The engine refuses to start if that has not worked.

The first list of errors that count as damage at a start was too short: the test of every sector met "object size mismatch" after four seconds. So any error counts,
except those of the host and those of a sound database of another chain or version.

The append-only files have no checksums at all. Their items are checked against the block's hash, after the lock is released for which the seals wait.

## When to give a database up

A volume may be away for a moment, and a rebuilt engine lacks its old blocks. The first design restarted the engine at one failed read, and gave the database up at a
second. That was wrong: the restart itself made the second within 100 ms, so two seconds of errors cost all old receipts (bug 4310). Now the read is repeated where it
is: for 4 s while other tables can be read past the cache, and for 10 minutes while none can. False data, or a cut file, ends the database at once.

The database is set aside until the new one has sealed a final block, since it may have the only state after a false block, and until the retention has passed the
blocks that the new one lacks.

## What a seal checks

It checks the values that it replaces, whose trie nodes it has just loaded. Checking every value that a block has read would give the slowest contracts a second walk
from the disk for each cold slot, for which the bound on gas has no room. With watched reads, only a flat copy that is wrong without an error could still mislead those.

## When a copy may replace an engine

| the engine | before | now |
| --- | --- | --- |
| Has blocks, and the node has those that lead on | A copy, if the replay was long | It executes them |
| Has blocks, and the node is still fetching | A copy | It waits |
| Has blocks, and no keeper has those that lead on | A copy; the database was deleted | A copy; the database is set aside |
| Is empty, and the replay is short or it is an archive's | A copy, if the node was still fetching | It waits, and executes from the first state |
| Is empty, and the replay is long | A copy | A copy, so that no promise breaks |

An engine is far behind only if the chain's other node has sealed meanwhile, or its disk is an old one. So the longer replay seldom costs a promise.
