# An independent check of changing chains, old programs and EVM chains

It ran real processes on one crowded machine, at about 100 requests a second, and 2,000 for the old disks. A recorder kept
each receipt, waited for its verdict, and compared each honored leg with its block. It checked about 37,000 receipts
through about 30 faults. The first row was run again after the fixes.

| promise | what was done | result |
| --- | --- | --- |
| G46: chains join, change and leave | Slots of 200, 333, 2,000 and 12,000 ms, mixed in bundles. Racing, repeated, interrupted and mistaken commands, amid kills and wipes. | Bugs [820](../bugs/820-interrupted-change-of-chains.md), [821](../bugs/821-wrong-zone-adds-half-a-chain.md) and [822](../bugs/822-removed-chains-copies-stay.md). No honored leg was out of place. |
| G26: a bad chain harms no other | All sequencers were killed six times, while up to three chains were dead, paused or lagging. | Service resumed each time. 20 promises broke; see below. |
| G47: an outsider can follow | An oracle through the faults, and followers of two added chains and an EVM chain. | Held. |
| Replay, archive, backup, override and a successor | After those changes. The successor came from a backup that lacked one addition and one removal. | Held. The plan said that it continued the removed chain, which is fixed. |
| A long stop | Six minutes, with an EVM chain. | The present clients went on. Those of 818bb0a did not: [bug 823](../bugs/823-short-stop-ends-old-clients.md). |
| Programs of 818bb0a | Its command, Go client and SDK, across `add-chain`. | The command works. Running clients fail: [bug 761](../bugs/761-old-clients-reject-changed-chains.md). |
| Disks of 818bb0a and 333cd4d | All nodes killed under load. For each version, 360 balances and nonces and 960 verdicts were read before, after the start, after `finish-upgrade` and after a restart. | All equal. The book promised each whole balance, and refused one wei more. |
| G55: geth takes what is promised | 627 receipts at the edges of validity, with self-destructs, reverted payments and payments to the filler, amid faults. Then blocks of 5 MB, and of 300 million gas. | geth rejected nothing. Three promises broke, in a run in which their chain lagged and was killed. Twelve accounts then spent their last wei. |

Of the 20 broken promises, six were in flight when all sequencers died (bug 19), and one was on a lagging chain (bug 17).
The other 13 broke at one kill, before the recorder kept times. They look like those two bugs, but that is not shown.

Not tried: a chain with a wrong clock or one that lies, separate hosts, a real stop of over six minutes, and changes of
the chains at full load.
