# Copies of the chains

## The problem

The record holds only hashes, so a chain's disk was the one lasting copy of its transactions and accounts. A rebuild
searched the chain's damaged log, the sequencers' logs and their books. Bugs [52](bugs/052-rebuild-erases-receipts.md)
and [2](bugs/002-override-limits.md) showed that no search could be enough: with `log_mib = 1`, a final payment was gone
after one lost disk, and after an override a chain could stay closed for good.

## Where the copy goes

The keeper of a copy is one package, `internal/rollup/copies`, which any role can host. Two hosts were built: each
settlement member for all chains, and a second node of each chain. [The patch](copies-second-node.patch) for the latter
applies to commit 544b750.

The load was `workloads/steady.json`, 40,000 requests a second, with its measured phase cut to 40 s, and the seeds 7301
to 7303. All nodes shared one virtual machine with 32 cores and one disk. The variants took turns. Every audit was clean.

| | no copy | three members | a second node |
| --- | --- | --- | --- |
| p50 of receipts, ms | 14.9, 14.1, 13.7 | 14.8, 14.8, 13.6 | 14.5, 13.9, 14.5 |
| p99 of receipts, ms | 53.5, 22.3, 21.3 | 27.0, 24.3, 21.6 | 23.9, 23.1, 27.1 |
| p99 of a sequencer's fsync, ms | 2.8, 2.4, 2.1 | 2.7, 2.7, 2.2 | 2.5, 2.4, 2.5 |
| From Ferrow's seal until it shows the block, median, ms | 163, 170, 168 | 213, 204, 196 | 212, 197, 210 |
| Cores of chains, members and second nodes | 3.30, 2.99, 2.85 | 3.94, 3.71, 3.39 | 3.45, 3.31, 3.34 |
| Added disk writes, MB/s | | 96 | 32 |
| Added processes | | 0 | 6, with 520 MiB |

The host withheld up to 2.4 cores during the first run. Receipts differ by no more than the runs do. Either copy delays a
block by about 35 ms.

**The members were chosen**, although a second node writes a third as much.

- An existing network has them. It has no second nodes, and cannot issue their certificates.
- With one second node, the loss of that node stops the chain's finality, or leaves one copy. To go on takes two, which
  is twelve more processes, and two thirds of the members' writes.
- A majority of the members is needed for finality anyway.

**What it will cost later.** A member takes the logs of all chains: 32 MB/s here, and by proportion 240 MB/s at 300,000
requests a second. It stores `retain_mib` for each chain, and indexes every retained block in memory, as the chain does.
[The question was weighed again](standbys.md#the-copies-weighed-again) once chains had standbys. `keepersOf`, in `internal/chain`, names them.

## The design, and what was rejected

These choices come from reasoning, unless they have numbers.

- **A majority, and not one member.** One would make two disks. But chains and members often share machines, and the loss
  of that machine would lose accounts that the sequencers' books used to give back. Sending to only two of the three
  would save a third, but needs a timer and a failover. It was not built.
- **Blocks are named by hash, and the log is not mirrored.** A chain on an old disk writes other records under the same
  numbers. It may even seal a second block with the number of one whose post is still on its way. So a keeper overwrites
  nothing, and keeps both. For the same reason the chains do not use the repair by record number of
  `internal/platform/store`, only the log with holes beneath it.
- **Legs are sent every 100 ms, before the seal.** A full block of Ferrow has over 15 MB, which would reach the shared
  disk three times at once. Members thus see legs a little before they are public.
- **A checkpoint lists the transfers after its final block.** A chain executes legs as they come, so its accounts are
  ahead of every block. With those transfers undone, any checkpoint can be checked against a final header. It stays one
  file, since keepers read it while it is being replaced, and their own writes of it may break off.
- **A rebuild fetches only the blocks since the checkpoint.** The older ones follow while the chain runs, and until then
  it denies nothing. They go to small side logs: appended newest first to the main log, they would double its size
  before any file could be freed.
- **A keeper starts a new log at each start**, and reads the old ones meanwhile. Otherwise, after a power cut, deadlines
  would pass while a member checks 15 GB.

## Faults under load

The same load ran for 100 s. One member's disk stalled for 8 s, another's was emptied, Ferrow's was emptied, and Quay's
was damaged. Brindle's was put back to its start while the third member was paused. No run broke a promise, and every
audit was clean.

| seed | the machine | receipts a second | Ferrow, Quay and Brindle were ready after |
| --- | --- | --- | --- |
| 7401 | starved: its cores waited 1,431 s for the host | 25,094 | 42.3, 11.4 and 20.0 s |
| 7402 | starved, 1,101 s; `retain_mib = 128` | 35,760 | 7.5, 1.8 and 9.3 s |
| 7403 | 34 s of waiting | 38,246 | 5.7, 4.1 and 4.6 s |

In the last run the emptied member had all six copies after 6 s. In the second, Ferrow ended with 266 MiB, and its copies
with 260 to 264. After the first two, side logs were made to yield less to a slow disk; what that gains by itself is not
known. The whole of `steady.json`, with seed 7404, then gave a p50 of 14.5 ms and a p99 of 29.5 ms, and the members wrote
136 MB/s. That run has the larger checkpoints of the next section, and no run without copies beside it.

## Pruned transactions

[Bug 143](bugs/143-pruned-transaction-reads-null.md) proves that no bounded chain can answer for every hash. Two things
move the horizon.

- **An index of pruned blocks**, of 12 bytes a transaction, where the log takes about 600. It is on disk, because 25
  million entries would double a chain's memory. It is not copied, so it goes with the chain's disk.
- **8 bytes for each account** name its latest final payment. They are in the checkpoint, and so in the copies, but in no
  block's hash.

With `retain_mib = 4`, on real processes, 40 payments read as `pruned` and their resends as "already known", also after
a restart. After the chain's disk was emptied they read as null, and 18 of the resends were still known.

## Wrong guesses

- That a chain could refuse reads at once while it fetches older blocks. A wallet's test read an old block right after
  a rebuild. Reads now wait up to a second.
- That the upload after an upgrade could simply run in the background. An independent check saw a healthy status,
  emptied a chain's disk, and lost the chain. Chains and members are now ready only with whole copies.
