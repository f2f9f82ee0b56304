# 4041. After an interrupted removal, `remove-chain --keeps-state` moves the balances, and says that it has moved none

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The ledger credited 100 ether that were on the departed chain too.
- **Cause:** The last order of every removal commits the balances that are staged.
- **Fix:** `--keeps-state` is refused while any are, also once its order is signed, and that order's nonce keeps out later ones. A repeat counts the
  earlier run's ether in what it has moved.
- **Cost:** A removal that has begun to move balances must end so.
- **Test:** `TestAChainCannotKeepBalancesThatAreStated`.
