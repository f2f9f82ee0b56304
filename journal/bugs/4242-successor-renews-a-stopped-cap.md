# 4242. A successor lets a chain's withdrawals go on, although the operator had set its cap to 0

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A withdrawal of 20 ether that had brought nothing was credited at once.
- **Cause:** No note had the order, and the backup was older.
- **Fix:** `orders.json` has each chain's last cap and fee recipient. A successor takes a lost cap if that is the lower one, and its plan names a lost
  change of the recipient.
- **Cost:** None.
- **Test:** `TestASuccessorKeepsACapThatALostOrderHasLowered`.
