# The cashbook's pages on disks

**Decided:** members and the chains' nodes each keep one snapshot of [the cashbook](cashbook.md) and the pages after it, a file
for each. The rules make the snapshots, when settlement's leader asks. A disk takes no payout and no checkpoint before its own pages
account for them. This holds. [The chain's page](../internal/chain/README.md#the-cashbooks-pages) has the result.

## The problem

Recovery can read the ledger, and stop guessing, only if every disk that has a payout also has the ledger that made it. A payout
reaches a disk in six ways: a chain seals it, a standby fetches its twin's block, a lost disk is rebuilt, a chain repairs its
history, a member copies the feed, and a member repairs its copy. A checkpoint carries it too. The pages must be signed, since
another team may write a chain's disk. They must be bounded, and finality must not wait for them.

## Who folds old pages

| option | why not |
| --- | --- |
| Each store folds its own pages into a snapshot | The member's signature covers a chain of hashes. A folded page has another hash, so a team could write any rows into it. |
| Each page names a Merkle root of all rows | Anyone could then fold. But every member and oracle would keep a second copy of the rows, and rehash most of it after a burst of penalties. |
| Each page names a sum of the rows' hashes | A sum of 256 bits can be forged. A safe one has 2 KB, and costs a long hash for every row. |
| A member signs a snapshot on demand | Its signature dies with that member's certificate, and on a quiet network nothing would renew it. |
| The rules make a snapshot by a counter of their own | If every member loses a page, payouts wait for the counter, perhaps for ever. |
| **The leader adds the action `snapshot`** | Chosen. |

The leader asks when the pages since the last snapshot outweigh it and 1 MiB, or when no member has supplied a page that it lacks. So
one mechanism bounds the store and heals it, and a store never reads a row. The cost is that a snapshot is encoded within its block's
rules. It took no noticeable time at 1.8 MB. Nobody has measured one of 100 MB.

## Wrong guesses

- **"A checkpoint needs the pages from its own time on."** The first design kept, for each chain's checkpoint, the run of pages of that
  time, so that recovery could subtract an older cashbook from the newest. A chain that is down pins its run for ever, so runs between
  had to be dropped, and each gap needed a signature of its own. All that went when the rows got a log of the credited payouts: recovery
  needs only the newest cashbook. For the same reason a backup has no pages. Its record is its cashbook, and its chains end there.
- **"Pages can ride in the chain's blocks."** Copies, rebuilds and backups would have come free. But a page of megabytes would hold up
  that block's finality, and an EVM chain keeps its blocks for ever.
- **"Before the first page there is nothing to wait for."** That is so under release 5. But a successor begins under release 6 with
  pending payouts and no page, and seed 7 of the simulation had a member on an empty disk copy one. The first answer excused inherited
  payouts in the check. The right one was to book nothing before block 1's snapshot, and to take the excuse out again.
- **"No node can go back after `finish-upgrade`."** A chain's node can: nothing on its disk stops release 5's program, which would seal
  payouts and keep no pages. Members now list payouts only to a node that says it keeps them, and `keelhaul status` names any other.

## Smaller choices

- **The gate counts payouts.** A node notes each status, and books its counts of payouts and its final blocks once it holds that
  status's page. Gating by settlement's height would not do for fetched blocks, which do not say which status they came from.
- **A keeper drops a block that it may not take yet,** and asks for the feed again later. To wait inside the feed would hold back its
  report of the blocks before.
- **A standby waits up to 5 s for a page,** so that both nodes seal the same block, and then puts the payout off. A rebuild costs less
  than a broken promise.
- **Each file has its own attestation,** which saves a second fsync, and lets the pages of several damaged disks be put together. A
  member signs anew what it passes on, and the chain's newest attestation also counts, so a replaced member leaves no page unsigned.
- **A member writes its pages beside the record, and not before it.** What a power cut takes from all members is replaced by a snapshot.

## What was checked

The simulation of whole nodes reads each disk whenever that begins to write a page, which is the last moment at which an early payout
would show. Without the gate on sealing, 3 of 32 seeds failed that check. Without the keepers' gate, 4 of 32 did. With both, 204 seeds
passed. [One recovery at full load](runs/cashbook-at-full-load.md) lost every member's disk, and no wei.
