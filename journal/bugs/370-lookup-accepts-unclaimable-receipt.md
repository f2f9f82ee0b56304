# 370. Look-ups and `keelhaul verify` accept a new promise whose claim window closed long ago

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A listed key signed a promise of a coming block with the deadline 1. Both clients' look-ups
  returned it, and `keelhaul verify` called it valid. Its claim got `claim_expired`.
- **Cause:** They checked only the signature and an upper bound on the deadline. The fix of bug 217 compared the
  deadline with the blocks only for a retired key.
- **Fix:** A look-up checks the times as a request does, for 8 blocks ahead. `Verify`, `verifyReceipt` and the command
  reject a deadline before the last promised seal, if the network has a settlement block. With a gateway at hand, a
  deadline that looks too early passes once its promise is in the record.
- **Cost:** A look-up rejects a hidden promise once half of its claim window has passed, as a repeat of its request
  does. Offline, an honest receipt is rejected if the network was saved while settlement's clock was over 30 s slow.
  Solidity's `verify` cannot know the height of settlement, so the guide tells a bridge to check the deadline.
- **Test:** `TestALookUpRejectsAPromiseThatCannotBeClaimed` and its counterpart in the SDK, which fail without the fix.
