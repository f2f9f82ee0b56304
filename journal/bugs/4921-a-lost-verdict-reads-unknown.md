# 4921. A receipt that a lost block had honored reads `unknown` in the successor

- **State:** fixed
- **Found by:** an independent check, as a suspicion
- **How it showed:** After a recovery that lost the record's end, `keelhaul_getVerdict` said that such a promise was "not in the
  record yet", against G40.
- **Cause:** Only a predecessor's numbers from before the surviving look-back were `pruned`. Those after it counted as never recorded.
- **Fix:** Every number from before a successor's first is `pruned`, unless the successor has inherited its verdict or taken its
  claim. It is not `lost`, since only `pruned` and `unknown` make the clients of release 6 claim the receipt.
- **Cost:** A predecessor's promise that was never recorded is `pruned` too, until it is claimed. No rule of the record changes.
- **Test:** `TestAPromiseThatALostBlockHasHonoredIsNotUnknown`
- **The judge:** The simulation of whole nodes took `unknown` for a right answer here. It now takes `pruned` in exactly its place,
  and fails on `unknown`. A verdict that was once given must still stay.
