# An independent check of late claims, sureties and the vault

On real processes nothing was paid twice or wrongly, and all digests agreed. One fault left rightful claims without an answer. Tests of the
rules showed two double payments and a gain for a team. The networks were public ones on six crowded cores, with short blocks and windows.

## What is promised

1. A broken hidden receipt, or a split, is paid for as long as a member or oracle keeps its blocks (G37, G48). That ends with a successor.
2. Each is paid once, whoever asks, and also across the upgrade. A kept promise and a whole bundle are never paid.
3. Nobody says that a claim has lapsed while a node that may have its blocks is silent.
4. A split across an override is paid once a missing leg's nonce is spent. With its receipt it comes to the larger penalty.
5. A surety repays what its chain misses, but nothing from an outage of the sequencers (G52).
6. A new EVM chain's vault rejects contracts, and deposits work on old and new chains.
7. `lost` means that neither the node nor any member has the block.

## The judge

Each case had a beneficiary of its own, and was one of five kinds: a split, a whole bundle, an honored promise, a broken hidden receipt, or a kept one.
Sequencers that ignore bindings made the splits. Outside the override's run, a case went to the gateway and all three members at once. Its beneficiary then had
to own its penalty once or nothing, and the penalty if any call had succeeded. Members and the oracle had to have the same digest.

## Runs

| run | result |
| --- | --- |
| 200 cases, pruned on all members, under about 170 legs a second. Members and the archive were killed again and again, and members emptied. Then a restart of all, and a successor. | All 72 that were owed and claimed before the successor were paid once, and none was denied during the faults. The 8 that were left for the successor had lapsed. |
| 206 cases around a rolling upgrade from release 5, half of them claimed in time, and all of them late and after a restart. | None was paid twice. 24 from before release 6 had lapsed. |
| An override lost 18 split bundles and 6 whole ones. Reports and claims came in both orders and together: in time, late and in a successor. | Each split was paid once, and no whole bundle. |
| 20 cases, with a new settlement group from a backup, and an emptied oracle. | Right. |
| 10 cases whose blocks were damaged on all members. | Right, from the archive. Bug 2463. |
| 40 cases before a gap in the archive, twice. | Right with a short gap. With a longer one, none of the 16 that were owed was paid: bug 2464. |
| 96 callers sent 5,158 late claims and reports that pay nothing in 8.5 s, 3,082 of them with 16 legs. | Eight promises took 0.9 to 1.3 s to their verdicts, against 0.7 to 1.1 s before. |
| A chain with a surety halted 18 times, with blocks of 250 ms and 1 s: alone, with the other chain, and with a leader killed, a sequencer paused or settlement paused. | The escrow lost nothing. |
| It halted twice while all sequencers paused for 6 s. | The surety repaid nothing. |
| Deposits from EVM chains of release 5, during and after the upgrade and in a successor, and from chains that joined just before and after it. | All 6 arrived. Only the last chain's vault has code. |

In two more halts all members restarted. They waited for the halted chain as their [witness](../../docs/recovery.md#witnesses), so nothing broke.

## Finds

| bug | shown by | state |
| --- | --- | --- |
| [2460](../bugs/2460-lost-split-paid-again-late.md): a split across an override was paid again late | a test of the rules | fixed |
| [2461](../bugs/2461-split-paid-after-a-forgotten-claim.md): so is one whose claim release 5 has forgotten | a test of the rules | open |
| [2462](../bugs/2462-staged-splits-after-an-override.md): a team stages splits after an override | a test of the rules | open |
| [2463](../bugs/2463-lost-although-an-oracle-has-it.md): the advice of `lost` was false | real processes | fixed |
| [2464](../bugs/2464-a-gap-ends-earlier-late-claims.md): a gap in an archive ends earlier claims | real processes | open |

## Not covered

Full load, at which an excerpt costs far more. Partitions, retired keys, and `lost` on a chain's node. A contract's call to the vault, and the two
clients, which only the end-to-end tests try. The runs came before the two fixes.
