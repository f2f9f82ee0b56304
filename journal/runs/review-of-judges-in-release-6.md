# A review of the tests and judges that release 6 has changed

A changed fault test must be as strict as before. So an independent check read the changes since release 5 (commit 3f7daad9), and
planted bugs where it was in doubt. A planted bug is a sample, so other tests may be looser than they read.

## What was read

- Each Go test and test function that changed, compared by name across the splits of the sequencer, the chain and `raftlog`.
- The changes to both simulations, the checker, the end-to-end tests and their harness, and the Makefile. The audit, the workloads
  and the fault schedules are unchanged. Of the SDK's tests, only the names and the removed lines were read.
- The cashbook's judge, the changes to `docs/guarantees.md`, and each bug that had become `fixed` or `limit`.

`make test` plays as many seeds as before, with the race detector in the same places, and every package is in a lane. `make check`
now tests only the packages that changed. A network gets five cores in place of eight, under the same limits.

## Tests that are gone

No fuzz target, benchmark or TypeScript test is gone. Of 65 Go tests that are:

| tests | why |
| --- | --- |
| 45 in the rules and the recovery | Advances, set-offs and their stops are deleted. The random recoveries and the pinned successors replace them. |
| 3 in `docs` | The lists that they compared are generated. |
| 8 of filters, bindings, terms, overrides and waivers | They served only nodes or rules of releases 1 to 4. |
| 9 expected failures | Seven have a successor under another name. Those of bugs 13 and 1589 went with the bugs' new states. |

Old records must still replay. So release 5's own tests were made to save each successor that they play, and both releases replayed
those: all 846 gave the same digests, verdicts and balances after every block. One more replays under neither, since the saved genesis was not the one that it began
with. The 17 pinned successors missed four branches that these reach, so four of them are now pinned too.

## What was looser

| judge or test | what it let through | now |
| --- | --- | --- |
| The cashbook's judge | It took a payout's recipient from the rules' own list. Rules that paid each order to its signer passed all 100 histories. | It reckons from the signed order, and all 100 fail. |
| The same | It excused payments by the recovery's own word on which blocks were proven. A recovery that proved none after its checkpoint passed all 100. | That word is checked against the final blocks, and all 100 fail. |
| The same | A wreck without records was skipped, and one such skip would have turned off the check that every kind of event occurs. | Nothing is skipped. |
| The checker, and the simulation of whole nodes | A refusal could lack `expectedNonce` at any time. That had counted as the nonce 0. | It needs a fault, or a missed leg, around that time. Nodes that never name it fail two seeds of three. |
| The simulation's judge of sureties | It believed every outage that the record showed. | A fault of a sequencer or a member must explain it. Members that report a stale height fail the pinned story, once that waits 3 s between its two faults. |
| `TestASlotSaysWhenACutOffThatJumpedClosedItsBlock` | After the split, it passed its own margin. A leader whose slots ignored its commit margin passed all tests of the sequencer's root package. | `TestALeadersSlotCountsItsCommitMargin` fails then. |
| `TestAPromiseWhoseLegLandsLateIsNotCalledBroken` | It asked only with the new option, so the plain answer lost its expected failure. | That has a test again. |

A first bound on the proven blocks was wrong, and failed 8 of 100 histories. It took the block at which a page was signed, but a page
names only the final blocks of its own time.

Two allowances stay. After an override, the simulation takes `pruned` for any expired request without a `min`, which bug 1902 explains.
And the cashbook's judge lets the operator pay for a kept promise that no disk can prove, as the design says.

## The states of bugs

| bugs | now | why |
| --- | --- | --- |
| 2085 | fixed | A successor that release 5 had made still repaid its advances out of penalties. The start of release 6 now ends those. |
| 1555, 2005 | limit | Such a successor keeps its advances on a chain with a surety, where a forged one leaves the same disks. |
| 1565 | partly fixed | The paid leg still lands, and a plain look-up still says `broken`. |
| 1530 | partly fixed | The cause is unknown, and the fix only stops the recovery. |
| 1513, 2125 | partly fixed | Each gave a reason for a choice, and no proof that no fix exists. |
| 486, 761, 1501, 1509, 1557, 1589 | limit | They were called fixed, and each has a remainder that no program of this release can mend. |
| 1516 | open | It now names the cashbook's lists, which grow for good. |
