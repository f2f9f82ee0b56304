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
