# Review of the judges and fault tests that release 5 changed

An independent check read each change to `internal/testing` and `e2e` since release 4. It did not run the changed tests.
Changes that only add a check are left out.

| Change | Is it as strict as before? |
| --- | --- |
| 61e3a22e: networks may begin on release 4, and the upgrade starts from it | Yes. The older releases are still drawn. |
| ce594e79, 63ababe6: a surety repays no hidden or lost promise | Yes. The rule is new, and the bounds are as exact. |
| 2796933d: the record is read before the chains | Yes. Every block is still asked of its chain. |
| 12c14040: `--no-bind` | Yes. The test sends the same twelve transactions. |
| b27b0bbd: a hijacked request may hear that its nonce is taken | **Looser**, and rightly. Another request must have had that nonce, and a receipt still fails. |
| 2c21e4aa: a successor may say `pruned` | **Looser**, and rightly. It applies to requests with limits that were sent before the recovery had settled. |
| 2c21e4aa: the checker passed any `nonce_too_low` | **No.** It now also demands that a leg is below the nonce that the refusal names. |
| 9b410d50: a duplicate across an override may get `nonce_too_low` | **Looser.** It is bound to the override's time, but nothing checks that the leg had landed. |
| 3d680695: `wasSplit` and `diedInStall` are gone, and a death or pause excuses less | Stricter. |
| 3d680695: the failover on slow disks has the shipped cut-off | Yes. Legs may leave after the block is due, but no Ping may close it before them. |
| 3d680695: a lag breaks nothing in `smoke.json` and `combined` | Stricter on misses. But **no schedule times a payment any more**, and the smoke test's audit no longer sees one. |
| 3d680695, c2a4426f: tests break promises by longer faults, or with a shorter grace period | Yes. Their assertions on verdicts and payments are kept. |
| 3d680695: a seal may wait for the grace period | It follows the new rule. |
| 3d680695: the transcripts have twice the grace period | **Looser.** The case that this avoids is an expected failure of bug 1740. |
| 3d680695: a failover on a slow disk gets two more writes for each false frame | **No.** The bound was widened, and counts the false frames of the whole story. The old bound is restored, and the one case beyond it is an expected failure of bug 108. |
| 3d680695: the pause of all sequencers lasts 3.5 s and not 4 s | Stricter, since it was an expected failure. The longer pause is no longer played there. |
| 80d49f8d: a wait that ends in a stall accepts two blocks | Yes. It must still get the later block, which its terms now have to allow. |
| 3584818b, 491fd09e: forged legs carry a deadline, and overrides a signature | Yes. No assertion has changed. |
| 071dd886: the probe repeats after `outcome_unknown` without a limit on attempts | **Looser** by that limit. The time for recovery is unchanged. |
| f41e4c6e, 29aad4cf: the lone witness may also be down | Stricter by that case, but see below. |

A later independent reading found three weaknesses:

- `rollBackBesideOneWitness` no longer tests the witness. The absent nodes keep the members waiting, whatever it says.
- `TestWhichWitnessesAnElectionNeedsAndBelieves` no longer checks `foundingWait`.
- Running gateways can keep `rollBackSequencersBesideOneChain` passing.

## A further independent reading

It found these looser than at 12c14040.

- `waiveNewcomer` acts after any fault of a majority, ignores the waiver's error, and adds 30 s to the time for settling.
- In `e2e/check/terms.go`, a false `nonce_too_low` that names the request's own nonce plus one passes.
- `closuresAfterLongFaults` is a new allowance, counted as bug 1602.
- The ninth write of bug 108 passes with a false frame anywhere in the story, and not only in the failover.
- `lostUnseen` stays set when the old term is applied again, so one later conflict passes.

Besides, the replacement of a standby excuses failed look-ups at every node, expected failures have no ceiling, and bugs 1599
and 1850 have no pinned story. The change to elections for bug 1827 is safe by reading, but the model lacks it.

## What has been tightened since

| Judge | Now |
| --- | --- |
| `waiveNewcomer` | A replica must have asked for the waiver, and its group must have lost its majority. Each group gets one, which must work, and all nodes must be ready within the usual 30 s. |
| The checker's `nonce_too_low` | A request that may have been admitted must have used the nonce. A doctored recording tests that. |
| `auditOverrides` | A duplicate may get `nonce_too_low` only if one of its legs is in a block. |
| `closuresAfterLongFaults` | The fault must have hit the user's chain or a majority, and the allowance ends two settlement blocks after it has settled. |
| The ninth write of bug 108 | The false frame must come after the leader's death. |
| `lostUnseen` | An index is closed once its old term is applied again. |
| Look-ups while a standby is replaced | Only `unavailable` passes, about that chain, on a network that prunes. |
| Expected failures | Each bug has a ceiling for one story, and one for the share of seeds. The simulation of cores still has none. |
| Bugs 1599 and 1850 | Each has a pinned story. |
| Bug 1600 | It explains a wait only before release 5, after a miss, or after a fault of about half the grace period. |
| The two rollbacks beside one witness | The operator waives every absent node, and the gateways mostly restart with the sequencers. So the witness alone keeps the replicas down. |

These changes are looser, and still need a second reader:

- A request with limits may get `pruned` within a grace period after an override. That is counted as bug 1902.
- A promise that nobody held may miss if most sequencers lost data and an override ended the outage, even one of under 25 s.
  No disk had its legs (seed 5884346658619).
- In the schedule `changes`, the operator repeats `remove-member` for up to 10 s, since the command now refuses while a link
  is cut. A request that names `maxBlocksAhead` may get `unavailable` while its own chain restarts (bug 1333). A quarter of
  the checker's requests now name none, and may not.

## A second reading of the remaining changes

| Change | Is it as strict as before? |
| --- | --- |
| 3d680695: `lagBreaksNothing` replaces `lagIsPaidSoon` in `evaluate.go` | Stricter on misses, the recorder's too. But no rule reads `paidWithinMs` now, so no schedule times a payment. |
| 3d680695: `script.go` | Yes, since only a comment changed. But promises now break late in the script, so payouts meet fewer of its faults. |
| 55551572: `TestAPollThatWaitsForAnotherHoldsNoTurn` is gone | Yes. The chain's lock that it tested is gone too. |
| fc39e5a8: after both nodes of a chain restart, a poll may fail once and then repeat | **Looser**, and rightly: nothing can show that the gateway's copy is the newest. The test demands the error and the new block, but puts no bound on what is repeated. |
| 40b9b304, e993c29d: tests of polls | Yes. They only add cases, of which one is an expected failure of bug 1835. |
| `TestAShortLagDelaysAReceiptAndItsBlock` demands a receipt, and not `sender_recovering` | Stricter. The receipt must come before finality resumes. |
| d731e74a: the escrow lacks what it has prepaid | Yes. The judge takes that figure from the node, but on a public network the sum of all ether checks it. |
| b65ac030: the story of bug 1601 tries fewer stale nonces on each network | Yes. The bug must still show, and now stays under its ceiling. |

## A second reading of the changes since fb845271

An independent reading of a314035a. Nothing was run for it. Changes that only add a check are left out.

| Test | Change | As strict or looser | What would make it strict |
| --- | --- | --- | --- |
| `TestWhichWitnessesAnElectionNeedsAndBelieves` | Three cases now wait, and three are new. The hour's wait is gone. | As strict. Each old `elects` has a new case that must elect, and `check` has no clock. But the product is weaker: one lying chain now stops an election until a waiver. | - |
| `TestForgedForeignAndExpiredReceiptsAreRefused` | Another promise takes the expired receipt's number. | As strict. The case without it now must not lapse, and has its own test. But this test demands the refusal that `TestAHiddenReceiptWithAnotherPromisesNumberDoesNotLapse` calls bug 1557. | Use a receipt that should lapse, such as a retired key's. |
| `TestAHiddenReceiptIsPaidOnceThroughAnyMember` | The expired receipt has the number 0. | **Slightly looser.** No sequencer signs that number. | State a promise first, and use a number that the record has passed. |
| `TestAStatementIsJudgedOnItsBlockHoweverLateItComes` | Kept blocks must be gone a look-back later, not at once. | **Looser** by that time. The verdicts are checked as before. | Demand also that they are kept until the block before their release. |
| `TestALongQueueTakesOnlyWholeBalances` | It runs under release 4 only. | **Looser.** Release 5's new test demands only that a partial payout gets in. | Under release 5, demand `block_full` for an account without a turn, and a place for its whole balance. |
| The flood from thousands of addresses (bug 38) | It passes if one of 20 copies gets in, and calls the queue directly. | **Looser.** It lost the path through `Receive` and the bound on the claim's place. Its draw has no seed. The new expected failure checks only the queue's length, so a fix that keeps the bound cannot pass it. | Keep `claimBehindAFlood(t, record.MaxActions)` as the expected failure, over fixed draws. |
| `TestAPayoutThatMayBeMadeDoesNotExitAsARefusal` | It names an amount. | **Looser.** The default, a whole balance, is no longer tested, and that is the path which the fix of bug 1963 changed. | Run all four cases with and without an amount. Without one, `nonce_too_low` must exit with 3 unless the record shows another payout. |
| `TestMembersOnNewMachinesFoundNoSecondRecord…` | It watches for 7 election timeouts, not `foundingWait` and 4. | As strict, since that wait is gone. | - |
| `TestAChainSavesItsAttestationBeforeItShowsAFinalBlock` | It calls `savingAttestations`, not the process. | **Looser.** It would pass if the process did not use that wrapper. | Feed the status to a process, and compare what is published with the disk. |
| `TestAFloodOfOldRepeatsLeavesRoomForAnotherClientsRepeat` | Two clients in one frame replace two gateways. | Stricter, since it demands the promise. It assumes that a refusal takes no time. | Keep the case of two gateways. |
| `TestAShortLagDelaysAReceiptAndItsBlock` | It demands a receipt before finality resumes. | As strict. But `awaitAnswer` passes over refusals on the way. | Fail on any `sender_recovering`. |
| `TestTheOperatorsCommands` | The expired receipt has the number 1. | As strict. | - |
| `restartsRefuseNothing` | A request with `maxBlocksAhead` may get `unavailable` while its chain restarts. | **Looser**, like the limit that G30 has gained, for three quarters of the requests, however short the restart. Stricter for early spends. | Excuse it only if its last block had closed before the answer. |
| The schedule `changes` | `remove-member` is repeated for 10 s. | **Looser.** The removal may now come after the faults that it should meet, and any "nothing was changed" passes. | Accept only the refusal for the cut link, only while it is cut, and overlap the removal with a fault that allows it. |
| `changesBreakNothing` | The outage excuses no miss. | Stricter. | - |
| `checkLookups` | `pruned` or null passes after 80 s, if statements were pruned. | **Looser** in form, but only the new late look-ups are that old. Null is a denial. | Accept null only as a counted known bug. |
| The checker's senders | 16 recipients replace a new one for each transfer. | Stricter on balances. **The workload is lighter:** these transfers add almost no accounts. | Give some transfers a new recipient. |
| `checkNonces`, `auditOverrides` | Each has lost an excuse. | Stricter. | - |
| `awaitService` of local networks | It waives chains that the file lacks. | As strict: this is `keelhaul up`'s own behaviour. No test that starts so can see the wait of bug 1852. | - |
| `noteFailure` (bug 1902) | `pruned` passes within a grace period after an override. | **Looser**, but counted and with a ceiling. Any wrong clock in the story adds 5 s, and the bug has no pinned story. | Count only clocks that were wrong then, and pin a story. |
| `mayMiss` with `wasLogLostAt` | A seal before the override that ends an outage no longer has to wait. | **Looser**, and not counted. It does not check that no disk had the leg. | Count it as bug 1523, with a ceiling, and only if no node of the chain had the leg. |
| `payWithStaleNonces` (bug 1601) | 4 payments, not 15. | **Looser.** The workload was cut to fit the new ceiling, which the rule forbids. | Restore 15, and give the pinned story its own ceiling. |
| `TestASenderWhoseLegsAllLandIsServedAsSoonAsOthers` | It must pass on 12 networks. The expected failure searched 60. | **Looser** than the old test with its marker removed. | Play all 60. |
| `waiveNewcomer` | It waives only when asked. | Stricter on waivers. But it now waits up to `settleLimit` after every fault during `add-chain`, before `settle` waits again. | Give both one deadline. |
| `electWithout` | The absent nodes are waived, and the members' readiness is not awaited apart. | Stricter. But one replica's "has the waiver" hides the others' errors, and no control shows an election without the witness. | Add that control. |
| `judgeOrders`, `readSupply` | A public network's chains give no sum. | As strict in the simulation, where `judgeSum` replaces it. The checker has no sum there. | - |
| `mayBeInDoubt`, `closuresAfterLongFaults`, `judgeWaits`, `lostUnseen`, the ninth write, the ceilings | Excuses are narrower. | Stricter. But a ceiling grows with `-step`, and always allows three seeds. | - |
| `judgeTransit` | The escrow lacks what is `prepaid`. | **Looser** on test networks, where it takes the node's word. Since the fix of bug 2003, `prepaid` also counts ether that the escrow never paid. | Compute it from the lost verdicts. |

`TestAnAdvanceCostsARemovedChainsOwnersNoMoreThanItself` and `TestAPaymentInALostBlockVoidsOnlyAsManyClaimsAsItExplains` have each
lost a case that another test still has. Another reader found that `filterRig` stubbed the restoring of filters.

## What became of those findings

These changes have had no second reader.

| Test | Now |
| --- | --- |
| `TestForgedForeignAndExpiredReceiptsAreRefused` | The receipt that lapses is a retired key's. |
| `TestAHiddenReceiptIsPaidOnceThroughAnyMember` | The expired receipt has a number that the record has passed. So it depends on the refusal of bug 1557. |
| `TestAStatementIsJudgedOnItsBlockHoweverLateItComes` | The block must be kept until the settlement block before its release. |
| The long queue of payouts | A second test demands the refusal and the place under release 5. |
| The flood of bug 38 | Both tests go through `Receive` again, with the bound on the claim's place and fixed draws. The expected failure has twice as many addresses, so that a draw drops the claim. |
| The exits of payouts, and `payWithStaleNonces` | A whole balance is tested, and there are 15 payments again. |
| The chain's attestation | A second test uses what `Run` gives the node. It fails without the wrapper. |
| The flood of old repeats | The case of two gateways is back, with a client at each. |
| `TestAShortLagDelaysAReceiptAndItsBlock` | Any `sender_recovering` fails it. |
| `filterRig` | The gateway starts the restoring itself, and a test fails if it does not. |
| `restartsRefuseNothing` | The request's last block must have closed before the answer. The bench's refusals count too (bug 1603). |
| `remove-member` in `changes` | Only the refusal for the cut link passes, for an attempt that begins within 2 s of the cut's end. An oracle is down until after that. |
| `checkLookups` | Null for a pruned promise is counted and printed as bug 143. It has **no ceiling**. |
| The checker's senders | Half of their transfers have a new recipient. They also leave gaps in nonces (bug 1604). |
| `noteFailure` (bug 1902) | Only a clock that was wrong around the override adds 5 s. The bug has a pinned story. |
| `mayMiss` | The miss is counted as bug 1523, with a ceiling and a pinned story. Nobody may have held the receipt, and no node of the chain may have had the leg on its disk. |
| `TestASenderWhoseLegsAllLandIsServedAsSoonAsOthers` | It plays all 60 networks, and passes. |
| `judgeTransit` | `prepaid` must equal the advance, which is checked against the verdicts. A network that began before release 4 may have none, or a part after two recoveries, so **there the node's word still counts**. |
| `electWithout` | A pinned story shows that the waivers let members elect. One replica's answer can **still hide** the others' errors. |
| The ceilings | `-step` raises them at most by the number of scripts. |
| `waiveNewcomer` | Unchanged. It fails unless all nodes are ready within one `settleLimit`, so the later wait excuses no slow node. |

The schedule `changes` was played twice, at 400 requests a second on three cores. Both runs missed the latency of G41, which needs
a whole machine. The second kept every other rule. In the first, G30 failed for three requests, all before `finish-upgrade`:

- One had waited in the book when its chain restarted. Bug 1424 is reopened for that.
- Two with used nonces got `unavailable` after 2 s at a new gateway, just as the other gateway stopped. The sequencers, members,
  oracles and chains ran release 4. The cause was not traced.

## A second reading of the changes since a314035a

| Change | Is it as strict as before? |
| --- | --- |
| `voidLastBlocks` | Yes. It fills only the last blocks of a chain that has left. Each promise for them must be broken and paid, and a fault must explain that. |
| The restart of a damaged leader in `resends.go` | Yes. It needs damage that a fault has done, and comes after waits and misses are judged. Since the leader hands over, it happens only if no sequencer is ready. |
| The pinned stories of those two | **No.** They passed even if no story met the case. One must now count it. |
| `provoked` | Yes. Only the story of bug 1601 sets it, to one failure for each payment that it makes. |
| `TestAPayoutThatMayBeMadeDoesNotExitAsARefusal` | Yes. It has no case in which the record shows another payout. |
| `TestLife` | It is new. Wrong verdicts and places fail at once. It takes `pruned` only for a block older than `retain_for`, or for a predecessor's promise whose window had closed. It repeats every other error, and **waits for balances to agree**, so it notices no passing refusal or wrong balance. |
| `TestAGatewayThatHasHeardNobodyDoesNotSayThatNoBlockIsFinal` | **No.** It lost its check of `openBlock` when it became an expected failure. That is back. |
| `TestALargeRequestThatTheBookRefusesCostsItsClientMore` | It follows the new rule, under which six more refusals are free. |
| The tests of tagged payouts, key updates, closed ports and batches of repeats | Stricter. `TestKeyUpdatesAreChargedToTheirConnection` has only a lower bound on time, which a slow machine can meet by itself. |
| The other changes | They add cases, follow a new place of a message, or move helpers into `e2e/harness`. |

## The last changes

An independent reading found the restored judges at least as strict as before, with these exceptions, which stand:

- `wasDropped` also accepts disks that were lost after the seal, in the same outage. That is counted as bug 1523.
- `TestForgedForeignAndExpiredReceiptsAreRefused` no longer checks the exact block in which an active key's receipt lapses.
- The flood of bug 38 has 100 fewer addresses, and only half of the checker's transfers share their recipients.

`TestAReceiptThatDoesNotWaitForItsChainsIsCaught` failed, and was wrong itself. Since receipts wait for failing chains too, its edit
had planted no bug. Why it had still passed was not traced: any failing seed would do. It now removes the wait, and plays the pinned
story of bug 1523, which caught that in 31 of 31 seeds. It no longer claims that the general seeds do.

The test of long actions assumed who wins their new lot, and a planted acknowledgement lacked the field that bug 2165 requires. Both
keep their assertions.

A last reading found the tests of successors' ether stricter on losses and looser on gains: they allow the gains of bugs 2142 and
2143. Nobody else has read the test of early receipts, or a change to `TestTheOperatorsCommands`. That once read a block too late on
a busy host, and now checks one more payment of the same sender instead of the last of 600.
