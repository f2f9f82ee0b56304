# 468. A genesis with a very long grace period is accepted, and gives no promises

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With a `graceBlocks` of 2^40-1, all nodes started, but no chain got promises, and every request got
  `unavailable`. With 4 billion, the Go client rejected every receipt.
- **Cause:** Sequencers and chains hold the grace period in nanoseconds, which overflows beyond 292 years. The Go client
  believes no deadline beyond 2^31. The limit of bug 408 covered only sums of heights.
- **Fix:** A genesis is refused if `graceBlocks` times `settlementBlockMs` is over 292 years, or `graceBlocks` is 2^30
  or more.
- **Cost:** A network with such a genesis cannot be upgraded.
- **Test:** `TestAGenesisThatCouldNotKeepItsPromisesIsRefused`, which fails without the fix.
