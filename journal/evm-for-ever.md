# An EVM chain that runs for ever

**Problem.** The engine kept every state, at up to 10 kB for a token's transfer, and the node and each member kept every block. At 5,000 transfers a
second a chain closed after some five hours (bug 1516). A lost engine executed its whole chain again (bug 1524).

**Choice.** The engine deletes old states itself, by marking and sweeping. The node keeps a copy of a recent state, which takes the place of all earlier blocks.

## How to prune states

The options were compared by reading the library. Only the last was built.

| option | for | against |
| --- | --- | --- |
| The library's path scheme, which [the plan](evm-engine.md) had named | It overwrites old nodes, and a trial had found it quicker. | It holds 128 states in memory, which a kill loses: 4 minutes of legs. That number is private, and a flush at each block makes every open reader stale, also that of `latest`. Old directories need a migration, and old states an index. |
| The library's full mode on the hash scheme | It is one setting. | A kill loses as much, and what it has flushed is never deleted. |
| The library's offline pruner | It exists. | The engine must stop for it. |
| **Mark and sweep while the engine runs** | Directories, kills and readers stay as they were, and an archive is the same engine without the sweep. | Each dead node is written and deleted. |

A cycle marks only one state. Any node of a later state is in that one, or was written since, and the seal reports those. So a cycle reads the state once,
and not 128 times. The filter may spare a dead node, but never loses a live one.

That needs every write of a state to pass the seal. So a node no longer imports missed blocks through the Engine API: it has them sealed again, from the legs
and senders in its log, and compares the header. That also spares the recovery of each sender.

The library's index of logs is off. It cannot be pruned with the blocks, and it took a ninth of the processor time. The node already skips blocks by their blooms.

## The copy

A copy has the leaves of the tries, and no inner nodes. The import builds those, so the root checks every byte. The same stream serves a lost engine, the members and backups.

| question | choice | why not the other |
| --- | --- | --- |
| Whole copies, or one with each block's writes after it | Whole ones | The import takes time in proportion to the state either way. Writes would spare only the few seconds of execution, for a second format that every keeper must store. |
| Read from the library's flat state, or from the tries | The tries | An iterator of the flat state fails when its layer is merged, which happens at each block. |
| Within the checkpoint, or beside it | Beside it | A rebuild and a recovery write a checkpoint without an engine. |
| Import into the open database, or into a new one | A new one, and the process replaces itself | The library cannot move its head across a gap, and cannot be closed within a process. |
| When a copy is due | By the gas since the last, at the speed of the slowest contracts, and [sooner if the chain is late](bugs/3105-lost-engine-behind-slow-contracts.md) | Measured times would count a paused process as work, and are lost in a restart. |

An engine that starts from a copy lacks the earlier receipts. To make them again would take an older copy and a second database. It refuses them as `pruned`, and the gateway
then asks the other node. For that reason an engine that still has its disk is replaced only if *usual* contracts would take half the grace period. With the slowest
speed there too, as at first, a standby that was two full blocks behind would have dropped its history.

## Under load

At 1,200 transfers a second, an engine's disk was wiped after 390 s, with no standby. The engine was on its copy 2.3 s after its start, and the chain gave promises again after 5 s.
None of 673,586 promises broke.

A run of 340 s had a standby, slots of 1 s and `retain_mib = 40`. The engine swept twice, and the node's directory and a member's copy stayed near 70 MB. Then one engine was killed, the other
wiped, the leader killed and a member wiped. All 543,399 requests got receipts, none lacked its result, and none broke. That run is too short to show the engine's own disk level off: half a
gigabyte of it is the database's log.

## Traps

- The engine answers null for a transaction that it has pruned. So the node's own index must confirm each null.
- A state that is half swept still opens. So the bound rises before anything is deleted, and a read checks it afterwards.
- The library tells a database's scheme by the genesis' state, and starts only if it has the hash of block 1. Both stay.
- `remove-chain` learned from the blocks whether contracts exist. With pruned blocks it would have seen none, and ended them without asking.
