# 2142. A successor returned a removed chain's surety a second time

- **State:** fixed
- **Found by:** a randomized test
- **How it showed:** A guarantor who had paid its returned surety out got it again, from the escrow or from others' lost
  balances.
- **Cause:** The recovery prepaid that payout, and only the first block released the surety.
- **Fix:** The recovery releases it before it pays for any advance.
- **Cost:** None.
- **Test:** `TestTheSuretyOfAChainWhoseRemovalIsLostComesBackOnce` and `TestEveryWeiKeepsItsOwnerThroughRecoveries` failed
  before the fix.
