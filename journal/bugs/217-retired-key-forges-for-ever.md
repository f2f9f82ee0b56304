# 217. A retired key can sign a promise of a coming block, and `keelhaul verify` accepts it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Long after a key had left the list, it signed a promise of a coming block with the deadline 1. The
  command called it valid, and nobody could claim it.
- **Cause:** The fix of bug 151 accepted a retired key for any old deadline, whatever blocks the promise named.
- **Fix:** Both clients accept a key that has left the list only if the promise's blocks seal before its deadline. So a
  promise of a coming block is either rejected or can be claimed. A thief can still sign a promise that is dated wholly
  in the past; nothing tells it from a genuine one but its verdict.
- **Cost:** For a retired key, the SDK's `verifyReceipt` needs a whole `Network`.
- **Test:** `TestARetiredKeyCannotPromiseAComingBlockWithAnOldDeadline`, which fails without the fix, and its twin in
  the TypeScript SDK. The tester's script now passes, and that of bug 151 still does.
