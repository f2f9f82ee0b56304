# 2151. The refund of a set-off was cut by a payout that had another source

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A user who owned 4,000 ether had 3,000 in the successor, and 1,000 went to nobody.
- **Cause:** The fix of 2143 took every later payout for one of the returned balance. It may have preceded the removal.
- **Fix:** After all proven refunds, what is left of the lost balances pays the doubtful ones.
- **Cost:** The disks are the same if the payout followed the removal. The account then gains that much of others' lost
  balances, which would have gone to nobody, or to another doubtful refund.
- **Test:** `TestAPayoutBeforeARemovalDoesNotCutTheRefundOfASetOff` failed before the fix.
  `TestEveryWeiKeepsItsOwnerThroughRecoveries` now forbids this loss and that of 2150, and allows those gains instead.
  `TestLostBalancesPayForEtherThatHasMovedTwice` expects them.
