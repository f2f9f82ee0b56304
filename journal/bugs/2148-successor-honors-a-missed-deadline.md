# 2148. A successor called a promise honored whose deadline the old record showed as missed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With no disk lost, a claim before the recovery got 0.042 ether, and an equal one after it got nothing.
- **Cause:** A successor judged old promises by position alone.
- **Fix:** The inheritance says until when each chain's blocks were not final, and a leg that was late by that is missed. Only
  lost settlement blocks leave lateness unknown; see bug 1599.
- **Cost:** A field in the inheritance, with two numbers for each recent block that has transactions.
- **Test:** `TestASuccessorPaysAPromiseWhoseDeadlineTheOldRecordShowsAsMissed` failed before the fix.
