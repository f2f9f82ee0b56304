# 2147. A successor returned the rest of a balance that its owner had paid out already

- **State:** partly fixed
- **Found by:** a randomized test
- **Kind:** loss
- **Known issue:** A successor can return a balance that its owner had paid out, at other users' cost (G51).
- **How it showed:** An owner on a removed chain with a surety gained 219 wei from the escrow.
- **Cause:** Another's advance had held a part of its balance back, so the escrow prepaid its payout. That part came later
  all the same.
- **Fix:** Such a part repays its owner's prepaid advance, as it would have settled it in the recovery.
- **Cost:** It does so too if that advance had another source; see bug 1597. If lost balances have settled the payout,
  the part still comes twice; see bug 2154.
- **Test:** `TestABalanceThatComesBackLateRepaysItsPrepaidPayout` and `TestEveryWeiKeepsItsOwnerThroughRecoveries` failed
  before the fix.
