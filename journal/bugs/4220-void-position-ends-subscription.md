# 4220. One void position ends everybody's subscription to `transactionReceipts` on a simulated chain

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The subscription ended with `unavailable`, and the later receipts never came.
- **Cause:** A void position has no transaction, so the stream looked up the zero hash. A null from a node that was behind ended it too.
- **Fix:** At the first null the stream reads the block's hashes, and skips the void positions. It repeats any other null. A named transaction is no
  longer dropped for a `pruned`, which a gap in the index also gives.
- **Cost:** One more read for each block with a void position.
- **Test:** `TestASubscriptionToReceiptsOutlastsAVoidPositionAndANodeThatIsBehind`.
