# Fewer bytes behind the receipt

**Decided:** the members take turns at a chain's checkpoints, and a large ledger is saved less often. **That saves 6 of the 170 MB/s** that members, chains and oracles write
at 40,000 requests a second. The rest is payload, in copies that the guarantees count on, or would cost a new format and a slower restart.

## The problem

All nodes write 400 MB/s to one disk, and the target is 300. The bench's disk [turns slow after enough new bytes](where-the-time-goes.md#the-disk-has-two-states), and that causes the misses of 15 ms.

We traced the writes of one node of each role for 20 to 30 s, at 40,000 a second, once for each workload. These are MB/s for one node.

| | steady.json | many-chains.json, without its fault |
| --- | --- | --- |
| a member: copies of blocks | 25.3, in 330 writes a second | 28.3, in 1,440 |
| its log, and its record | 6.3 and 6.3 | 6.3 and 6.3 |
| copies of the chains' checkpoints; the record's checkpoints | 3.3; 1.0 | 1.5; 0.7 |
| an oracle: record, checkpoints and index | 6.3, 1.0 and 0.9 | |
| a sequencer: statements, accounts and heads | 5.5, 2.6 and 0.7 | |
| all members; chains; oracles, by `writtenMBps` | 125.1; 28.5; 16.7 | 129.8; 29.6; 15.8 |

**Many chains cost no more than six**, so the 570 MB/s of [bug 4109](bugs/4109-one-disk-stalls-every-log.md) are the usual 380 to 400 at one and a half times the load. We had guessed at small
writes. A log does pad each write to a page, which the next write overwrites. `writtenMBps` counts that, 2 KiB a write, but the device gets a page twice only after an fsync. So we left it alone.

## Turns at checkpoints

A copy needs some checkpoint and the blocks after it, and a rebuild needs one copy. So each of a chain's checkpoints now goes to one member of three. Each copy still rebuilds
the chain by itself. A member takes a checkpoint out of turn if it has none, lacks a block after its own, or could not prune otherwise. A rebuild and a backup first ask which member has the newest.

The members wrote **119.5 MB/s in place of 125.1**, in one run of 42 s each. A checkpoint is a burst of 20 MB/s at each member that takes it, so two thirds of those bursts are gone too.
An old chain should gain more: its checkpoint is due after a quarter of `retain_mib` at the latest, however large it is. We did not measure that.

A rebuild costs one more round of questions, and 200 ms if a member is silent. If the member with the newest checkpoint is lost together with the chain, the rebuild executes up to three times as many blocks.
In one run at full load, with data in memory, we emptied Ferrow, a member and Quay in turn, for a second each. The chains refused for about 3 and 4.5 s. Nothing broke, and the audit was clean.

| option | why not |
| --- | --- |
| Each member counts the checkpoints that it has seen | After a restart two members may share a turn, and nobody has the newest. So the chain counts. |
| A member skips while its blocks since are under some size | That helps only small chains, such as the bench's. |
| A chain saves only the accounts that have changed | Most legs of this load touch a new account, so we expect that to be a tenth of the blocks too. |

## A large ledger

The record's checkpoint was due every 15 blocks, whatever its size ([bug 4631](bugs/4631-a-large-ledger-is-written-every-15-s.md)). The bench pays nothing, and so gains nothing.

## Not taken

A statement has about 115 bytes, and is written eleven times. Its request's ID follows from its legs unless there is a salt. XORed with that, the ID is zeros, and S2 then leaves 69% of a run of statements.

| | MB/s | why not |
| --- | --- | --- |
| Statements are packed so in the members' log: [a patch](packed-statements.patch) | −5.1, in one run | That log reuses its files after half a minute, so these are hardly new bytes. Packing took 1.5 µs a statement and unpacking 0.6 to 0.9, on a busy machine. A start unpacks up to 400,000 (G22). |
| The same in the sequencers' statements | −5, computed | A restart reads a minute of them, which is 2.4 million. |
| The same in the record | −7, computed | Nodes repair and mend each other's stored bytes, so all would have to change at one block. Each read of an old block would hash all its statements. |
| The record refers to the members' log | −19, computed | [One bad sector then harms both](holes.md#what-dropping-the-hard-links-costs). |
| Two members copy each chain | −25, computed | [It gives up a copy](standbys.md#the-copies-weighed-again). |

## What stands in the way

A block on four disks is 100 MB/s, the record on five is 32, and the sequencers' statements are 16. Those 148 MB/s are new bytes until the first pruning, or 9 GB in a minute.
The three packings together would take off under a tenth. Only fewer copies, or calls that compress as [real ones do](bytes-behind-the-receipt.md#compression), would take off more.
