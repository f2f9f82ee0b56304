# 2367. The test of an upgrade forbade a refusal that G30 allows

- **State:** fixed
- **Found by:** `make test`
- **How it showed:** `TestTheReleaseBeforeIsUpgradedWithNoStop` failed in 6 of 7 runs, with 1 to 8 `unavailable` refusals while chains
  restarted.
- **Cause:** A quarter of its load accepts only the next block. Since release 5, such a request is refused if that block closes while
  it waits for its chain, as G30 says. The test used to restart its chains under the rules of release 4, which gave it a later block.
- **Fix:** The load and the steps are unchanged. The test takes from the history each refusal of such a request that overlaps a restart of
  one of its own chains, and those of its sender's later nonces that were already sent. Any other refusal still fails it.
- **Cost:** It does not check that the block did close during that wait. A first version forgot the later nonces, and failed one run of six.
  This one passed 12 of 12, with six networks at once.
- **Test:** `TestTheReleaseBeforeIsUpgradedWithNoStop`.
