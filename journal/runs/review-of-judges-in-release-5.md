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

A later independent reading found three weaknesses, which remain:

- `rollBackBesideOneWitness` no longer tests the witness. The absent nodes keep the members waiting, whatever it says.
- `TestWhichWitnessesAnElectionNeedsAndBelieves` no longer checks `foundingWait`.
- Running gateways can keep `rollBackSequencersBesideOneChain` passing.

## A further independent reading

It found these looser than at 12c14040. None has been tightened yet.

- `waiveNewcomer` acts after any fault of a majority, ignores the waiver's error, and adds 30 s to the time for settling.
- In `e2e/check/terms.go`, a false `nonce_too_low` that names the request's own nonce plus one passes.
- `closuresAfterLongFaults` is a new allowance, counted as bug 1602.
- The ninth write of bug 108 passes with a false frame anywhere in the story, and not only in the failover.
- `lostUnseen` stays set when the old term is applied again, so one later conflict passes.

Besides, the replacement of a standby excuses failed look-ups at every node, expected failures have no ceiling, and bugs 1599
and 1850 have no pinned story. The change to elections for bug 1827 is safe by reading, but the model lacks it.
