# 1837. After an override, a final transaction was called `missed`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Its promise broke, and its resend landed under a promise that an override then lost. The look-up gave the
  old promise, with `missed`.
- **Cause:** The search of the record and the sequencers was taken to rule out a newer promise.
- **Fix:** After an override, and in a successor, the record proves no miss until the leg's chain confirms it.
- **Cost:** There, such a leg is `open` while its chain is away, or if a gap in the chain's index may hide it. For a chain that has
  left, the record still decides.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
