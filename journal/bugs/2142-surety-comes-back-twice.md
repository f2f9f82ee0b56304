# 2142. A successor returned a removed chain's surety a second time

- **State:** partly fixed
- **Found by:** a randomized test
- **Kind:** loss
- **Known issue:** A successor can return a surety that was paid out, from a removed chain's lost balances (G51).
- **How it showed:** A guarantor who had paid its returned surety out got it again, from the escrow or from others' lost
  balances.
- **Cause:** The recovery prepaid that payout, and only the first block released the surety.
- **Fix:** The recovery releases it before it pays for any advance.
- **Cost:** This fix caused bug 2150. Since that one's fix, lost balances that would go to nobody refund the surety even
  if it was paid out. The escrow never does.
- **Test:** `TestEveryWeiKeepsItsOwnerThroughRecoveries` failed before the fix. `TestASuretyPaysOnlyWhatLostBalancesCannot`
  has the case.
- **Still open:** That gain. The disks equal those of bug 2150, so no rule is right for both.
  `TestASuretyThatWasPaidOutComesBackOnce` is expected to fail.
