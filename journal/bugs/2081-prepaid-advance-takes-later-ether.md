# 2081. A prepaid advance gave a user's balance on another chain to the escrow

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** In a successor, `remove-chain` gave a user 0 of 1,000 ether. An old penalty and a new withdrawal vanished too.
- **Cause:** What lost balances had paid counted as prepaid by the escrow, and any return counted as a repeat.
- **Fix:** Lost balances settle an advance for good. No return or reward is taken for a prepaid advance.
- **Cost:** If a return or a reward does repeat a lost one, its owner gets it twice, and the operator bears that. A lost penalty
  whose advance lost balances have settled can be paid again.
- **Test:** `TestAnAccountOwesNothingOfWhatLostBalancesHavePaid` failed before the fix.
