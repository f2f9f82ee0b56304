# 2143. A successor refunded a set-off twice, out of another user's ether

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** A successor can refund a set-off twice, from a removed chain's lost balances (G51).
- **How it showed:** Two users with 3,000 ether each got 4,000 and 2,000.
- **Cause:** The fix of 2082 filled a balance up again that its owner had paid on.
- **Fix:** The proven refunds come first. They leave out the payouts whose nonces follow the last one to the removed chain.
- **Cost:** This fix caused bug 2151. Since that one's fix, a second refund can still come, but only out of lost balances
  that nobody has a proven claim on.
- **Test:** `TestAProvenRefundGoesBeforeADoubtfulOne`.
- **Still open:** That gain. The disks equal those of bug 2151, so no rule is right for both.
  `TestASetOffThatWasPaidOnComesBackOnce` is expected to fail.
