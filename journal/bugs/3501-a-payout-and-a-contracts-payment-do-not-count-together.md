# 3501. A payout and a contract's payment do not count together

- **State:** fixed
- **Found by:** an independent check of the fix of bug 3000, which had caused it
- **How it showed:** A sender had one ether from a contract in a sealed block, and a payout of one on its way. Its transfer of 1.5 got
  `insufficient_funds`, where it used to wait.
- **Cause:** The chain's report was added to the open legs' credits, but not to the payouts.
- **Fix:** All three count. A payout that a sealed block has credited counts twice, which can only make a request wait.
- **Test:** `TestARequestWaitsForAPayoutAndAContractsPaymentThatItNeedsTogether`, which fails without the fix.
