# 4552. Two tests of the simulation rest on a rare draw

- **State:** fixed
- **Found by:** the simulation, after an edit had shifted its stories
- **How it showed:** `TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins` saw 3.9 s, at 10 of 567 times of starting. `TestStalls` said that no seed had broken a receipt from before a death.
- **Cause:** Every story falsifies one frame in 300, as a compromised gateway would, which met [bug 4507](4507-a-false-frame-after-a-sudden-delay.md). The other event came in very few of those 400 seeds.
- **What failed:** We gave those stories honest gateways, and let 200 further seeds count for that event. An independent check found both less strict, so both were undone.
- **Fix:** Bug 4507 is fixed, and the first test is unchanged. Each story in which all sequencers die keeps its two drawn deaths, and gets a third: just as a receipt leaves, and for the whole grace period.
  The judge allows what it did. It now counts a receipt from before any death, and not only from before the first.
- **Cost:** None.
- **Test:** Those two. In four ranges of 400 seeds, 32 to 48 receipts now broke so, against 14 to 24 before.
