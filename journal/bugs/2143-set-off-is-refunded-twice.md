# 2143. A successor refunded a set-off twice, out of another user's ether

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Two users with 3,000 ether each got 4,000 and 2,000.
- **Cause:** The fix of 2082 filled a balance up again that its owner had paid on.
- **Fix:** The refund leaves out the payouts whose nonces follow the last one to the removed chain.
- **Cost:** None.
- **Test:** `TestLostBalancesPayOnceForEtherThatHasMovedTwice` fails without the fix.
  `TestEveryWeiKeepsItsOwnerThroughRecoveries` rejected a first fix, which left out only the later advances.
