# 1703. A payout that a successor had lost could never be repeated

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A later payout of the account had survived, and `payout --nonce 0` called the lost one settled.
- **Cause:** The account's nonce moved past nonces that no disk had.
- **Fix:** A successor has every payout up to [its cashbook](../cashbook.md), and none after it. So no nonce is skipped, and a
  lost payout is simply the account's next. Release 5 kept the skipped nonces as unused, but could not if a chain had credited
  payouts that no disk named.
- **Cost:** `unusedNonces` stays in `keelhaul_getPayouts`, for older successors.
- **Test:** `TestAPayoutThatNoCashbookHasCanBeRepeated`
