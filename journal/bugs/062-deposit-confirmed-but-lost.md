# 62. With one settlement member cut off, `collateral deposit` confirms deposits that never happen

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Three deposits of 5 ether were confirmed, and one was made. Two equal commands at once did the same
  with no fault.
- **Cause:** A member that was cut off gave an old nonce. Two equal transactions with one nonce were the same bytes, so
  the second counted as done.
- **Fix:** A member gives the nonce only when it is current (bug 8). Each command signs a random tag into its
  transaction, so of two commands with one nonce, one is told that it had no effect. A repeat
  needs the tag too (bug 216).
- **Cost:** An optional field in operator transactions, within version 3 of the record. The rules' state keeps every
  operator transaction. Of two commands at once, one fails and must be run again.
- **Test:** `TestOfTwoEqualOperatorTxsWithOneNonceOnlyOneIsDone` and
  `TestAMemberWithoutAMajorityGivesOnlyAnswersThatCannotChange`, which fail without the fix. Both testers' scripts now
  pass.
