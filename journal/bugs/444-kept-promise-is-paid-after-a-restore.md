# 444. After a restore, a kept promise that is claimed late is judged broken, and paid

- **State:** open
- **Found by:** an independent tester, who attacked the fix of bug 422
- **How it showed:** After the runbook's restore, 30 receipts from after the backup were claimed over `lookback` blocks
  later, but before their deadlines. All were judged broken and paid, although their legs were in the promised blocks.
  30 that were claimed at once were honored.
- **Cause:** The chains post the lost blocks again just after the backup's height, but the receipts keep the deadlines
  of the lost history. A block counts for only `lookback` blocks, which is then shorter than the time in which its
  receipts can be claimed.
- **Fix:** None. We tried letting a block count for as long as a node has it. That passes this bug's test, but a verdict
  then depends on what each node has pruned: in `TestRestartsAndPruningNeverChangeTheState` the states differed, which is
  worse. To refuse such a claim would leave a promise that really broke unpaid, since the pruned block cannot tell the
  two apart. To let settlement skip to the lost height would close the claim windows before users could claim.
- **Cost:** none
- **Test:** `TestAKeptPromiseOfALostHistoryIsHonoredHoweverLateItIsClaimed` is expected to fail.
- **Known issue:** After a restore, a kept promise from after settlement's backup is judged broken, and paid, if it is
  first claimed over about 6 minutes later. That is possible for about as long as the backup was old.
