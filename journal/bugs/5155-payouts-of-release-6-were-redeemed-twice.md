# 5155. After the upgrade, a payout that another had withdrawn could be redeemed again

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 5000](5000-own-ether-withdraws-others-payouts.md)
- **How it showed:** Under release 6, A had 5 ether paid out to a joined chain, and passed them to B, who withdrew them. After `finish-upgrade`, A withdrew 5 of the chain's own ether, out of a later payout to another.
- **Cause:** B's excess was forgiven and A kept its sum, so the sums exceeded the supply.
- **Fix:** Such sums become shares in the supply of that moment, which they redeem in turn, as under release 6. No later payout pays for them.
  Cutting each sum in proportion was simpler, but would take ether from an honest holder for the sake of a sum that nobody may ever use.
- **Cost:** One row of the cashbook for each such address, and one for each use of a share. The holders of shares can still take each other's.
- **Test:** `TestPayoutsFromBeforeRelease7ShareOnlyTheSupplyOfThatTime` and `TestUnderRelease6AnyAccountWithdrawsAndIsThenForgiven` fail without the fix. The second had the wrong sum as its expected value.
