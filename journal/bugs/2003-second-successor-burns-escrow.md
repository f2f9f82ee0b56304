# 2003. A second successor took an inherited advance from the escrow

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 1,000 ether went to nobody, with no payment since the first recovery.
- **Cause:** The first recovery left open an advance that had come from lost balances, and the second did not know why.
- **Fix:** Lost balances pay for an advance at once, so its ether can also leave its chain. A recovery prepays and reports
  only its own advances.
- **Cost:** None.
- **Test:** `TestLostBalancesPayForAnAdvanceForGood` failed before the fix.
