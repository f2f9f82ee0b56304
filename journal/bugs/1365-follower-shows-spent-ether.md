# 1365. `follow chain --account` showed ether that a contract had paid out

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An emptied contract was said to have 7 ether.
- **Cause:** Blocks state what an address gains, and not what a contract spends.
- **Fix:** For an address that has sent no transaction, the follower says that its figure is an upper bound, and names no
  nonce.
- **Cost:** The exact balance of a contract still needs a geth.
- **Test:** `TestAFollowerOfAnEVMChainDoesNotVouchForAContract`
