# 346. The Go example claims hidden promises too late

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The sequencers could not publish the example's 100 promises. With a claim window of 25 blocks, it
  got 8 of them judged, and ended in `claim_expired`. It needs about 4 s for each, so the default window is too short as
  well.
- **Cause:** The example waited for one verdict after another, and each wait claims only after 3 s. It also left all
  further receipts unclaimed at its first error.
- **Fix:** The example waits for all its receipts at the same time, and ends only when every wait has. The wallet's
  example begins each wait as soon as it has the receipt. The guide and both clients say why.
- **Cost:** none
- **Test:** `TestTheExampleClaimsEveryHiddenPromise`, which fails without the fix.
