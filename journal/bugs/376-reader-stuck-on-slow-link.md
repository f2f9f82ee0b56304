# 376. A reader of events is stuck for good if the gateway's link to the oracles is slow

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a link of 3 Mbit/s or less, a reader that caught up got `unavailable` at its 17th page, again
  and again.
- **Cause:** Since the fix of bug 29, a gateway fetches up to 16 pages at once. That took longer than the reader's 6 s,
  and every retry asked for as many.
- **Fix:** The size of the fetches doubles only while they take under 1.5 s. After one has failed, the next is for a
  single page.
- **Cost:** If a link slows down suddenly, one read can still fail after 6 s.
- **Test:** `TestAReaderGoesOnWhenLargeFetchesAreTooSlow`, which fails without the fix. The tester's script now passes.
