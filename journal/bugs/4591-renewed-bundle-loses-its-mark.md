# 4591. A renewed bundle loses the mark of a whole bundle

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** A bundle that `replace` had signed, and that got no promise, could not be renewed by another client or by the
  command. It was refused as "only a part of their bundle", in Go and in the SDK.
- **Cause:** To outbid the originals, both clients changed the fees at random after they had chosen
  [the mark](../one-way-to-an-unknown-outcome.md). No money was at risk: a lost mark only refuses, and legs with random tags bear one
  by chance as seldom as before, once in 2^24.
- **Fix:** The higher fees keep the tag. Where the price leaves too little room for that, the mark is still lost, and the renewal
  refused: at a base fee of 0.1 gwei, at the earliest after five renewals in a row, or after originals whose tip is near their cap.
- **Cost:** None.
- **Test:** `TestARenewedBundleCanBeRenewedAgainByAnotherClient`, and the same in the SDK.
