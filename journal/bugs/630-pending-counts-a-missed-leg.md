# 630. `pending` counts a leg that its sender has seen to miss

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** For 0.9 s after `promise_broken`, viem got "insufficient funds" for 800 of its 1,000 ether, or
  signed a nonce that left a gap.
- **Cause:** The chain and the oracles report a miss before the book closes the leg.
- **Fix:** The book marks such a sender at the seal anyway. Its pending reads now get `sender_recovering`, and its
  recipients' balances `unavailable`.
- **Cost:** They are refused also when a leg that was acknowledged late does land.
- **Test:** `TestPendingNeverCountsALegThatMayHaveMissed`.
