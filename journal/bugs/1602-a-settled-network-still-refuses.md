# 1602. A network that is ready and has served may refuse again for seconds

- **State:** open
- **Found by:** the simulation of whole nodes, once its judge was strict
- **Kind:** slow or stopped
- **Known issue:** For seconds after wrong clocks or a long partition, a ready network can give `chain_lagging`.
- **How it showed:** After all clocks had gone back by 5 s, every node was ready and a bundle had its promise. Users
  then got `chain_lagging` for another second. After a split of 45 s, with settlement blocks of 3 s, they got it for 3.1
  s.
- **Cause:** A chain is open only within half the grace period of its first block that is not final. After the split it
  was open for a moment, reached that bound, and stayed closed until the next settlement block. After the clocks had
  gone back, the book's first open block was over 4 s ahead.
- **Fix:** None. The judge demands 500 ms once the network has settled. It counts the longer waits that begin within 3 s
  of a fault, and those closures. A gateway's fault no longer excuses 6 s, but only the call that it left unanswered. A
  node's stop for damage that it finds late stays a fault (G24), and is counted. A [trial](../waits-tried.md) ended the
  wait after the clocks, and gave up a bound on which recoveries rely.
- **Test:** `TestANetworkThatHasSettledServesWithinHalfASecond` is expected to fail.
- **What remains:** For a few seconds after wrong clocks or a long partition, requests may get `chain_lagging` although
  every node is ready.
