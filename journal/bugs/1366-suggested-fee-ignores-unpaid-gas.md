# 1366. The suggested fee ignored the price of unpaid gas

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Three cheap transfers a block made all of viem's calls `underpriced`, and so did a sender's own four
  large calls.
- **Cause:** Only admission knew of that price.
- **Fix:** Once three quarters of a block's share are gone, the suggested price covers a call of a million gas. A wallet's
  call that is still too cheap waits for the next block's share. To cover every call, all wallets would have had to pay 200
  times the base fee.
- **Cost:** Wallets are then told 12 times the usual price, for 30 s. A call that gets no share within its wait is still
  `underpriced`.
- **Test:** `TestAWalletsCallIsAdmittedAtTheSuggestedPriceOnceTheUnpaidGasIsGone`
