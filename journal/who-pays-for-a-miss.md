# Who pays for a miss

**Decided:** while a chain has a surety, each settlement block says how recently the sequencers' log has moved. No surety repays a
promise from an outage of theirs, or from the second before it. This holds.

## The problem

A surety repaid every stated leg that its chain missed, also one that had died with the sequencers
([bug 1508](bugs/1508-surety-pays-for-the-operators-losses.md)). That will be more common once a receipt no longer waits for the chains.
But a team must still gain nothing by ignoring legs (G52).

## Options

| option | outcome |
| --- | --- |
| Spare the surety if the final block ends before the leg | A team seals empty blocks, and collects from the escrow. |
| The chain signs what it has received, and repays only that | A team stops signing. The leader sells for 300 ms more, which security.md puts at up to 38 ether of large penalties and 1,500 of ordinary ones, at every failure that the team cares to stage. |
| The same, with a promise void until it is signed for | It needs the receipt to wait for the chain, which is going away. |
| Spare it if the statement came after the block was final | A team posts its block ahead of time. |
| **Spare it if the sequencers were silent at settlement** | No team can cause that. It needs no key for chains, no message and no new action. |
| The sequencers hand unacknowledged legs to the members | It would also decide a partition, and ill will. It needs a second path of delivery, and was not built. |

The plan had been the signatures. But a leg that was never delivered is just one that is never signed for, and so is one that is
ignored. Whoever pays for the unsigned legs, one of the two bugs stays. Only a third party can tell, and settlement hears both sides.

## How

`"complete" ‖ h` existed for closing chains. It says that the record has every promise from before the sequencers saw block `h`, and they
learn of a block only through their log. So a follower that is alive but cannot decide does not count as present, and neither does a new
log before its override is recorded. Our first plan had the leader write the silence instead. A new leader does not know when that began.

A silence counts from 3 s on, which a failover may take. An honest chain seals a short block only after most of the grace period, so by the
verdict the record shows the outage. Nothing is charged and given back.

## What it costs

- 17 bytes in each block, and an answer to each of settlement's polls, while there is a surety.
- A team that sees an outage can drop the legs of the last second that it did get. It must have kept promises open, and paid for them, until
  then. Any watcher can bet on that.
- An override within 4 s of the sequencers' death would let chains seal before the record shows the outage. But the command first waits 5 s for a leader,
  so that needs settlement blocks of over about 1.2 s.
