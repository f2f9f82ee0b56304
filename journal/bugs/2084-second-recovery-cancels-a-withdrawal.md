# 2084. A second recovery cancelled a withdrawal for an advance whose window had closed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A recorded withdrawal of 300 ether paid 0, and the ether stayed in the escrow.
- **Cause:** A prepaid advance outlived `claimsUntil`, and the next successor opened a new window for it.
- **Fix:** A recovery after that window writes the prepaid advances off.
- **Cost:** With a backup from inside the window, the advance is inherited and still cancels a withdrawal, which may be the
  repeat. That ether stays in the escrow, and the operator must announce it again.
- **Test:** `TestASecondRecoveryInheritsNoPrepaidAdvanceAfterItsWindow` failed before the fix.
