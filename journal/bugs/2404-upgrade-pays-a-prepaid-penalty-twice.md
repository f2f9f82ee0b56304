# 2404. After the upgrade of an older successor, a lost penalty is paid a second time

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** In a successor of release 5 whose window was open, users claimed 8.8 ether after `finish-upgrade` that
  lost blocks had paid already.
- **Cause:** The fix of bug 2085 ends the prepaid advances, which would have taken those payments back.
- **Fix:** None in the rules. `finish-upgrade` refuses while the window is open and an advance is left, and names the sum and the block. `--pay-twice`
  accepts the loss. `TestAnUpgradeWaitsWhileAClaimMayRepeatAnAdvance` shows that. Release 6's own command cannot be changed.
- **Cost:** The operator pays at most the prepaid advances. No user loses.
- **Test:** `TestAPrepaidAdvanceTakesNoPenaltyUnderRelease6` shows that the penalty stays with its owner.
- **Limit:** A user has two broken promises with equal penalties, and claims only the first in the successor. Whether a lost
  block has paid the first or the second, release 5's disks are the same. In one history the claim is a repeat, and in the
  other it is owed. So no rule pays once in both, and we let the operator pay rather than take from a user.
