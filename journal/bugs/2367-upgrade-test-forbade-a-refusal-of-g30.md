# 2367. The test of an upgrade forbade a refusal that G30 allows

- **State:** fixed
- **Found by:** `make test`
- **How it showed:** `TestTheReleaseBeforeIsUpgradedWithNoStop` failed in 6 of 7 runs, with 1 to 8 `unavailable` refusals while chains
  restarted.
- **Cause:** A quarter of its load accepts only the next block. Since release 5, such a request is refused if that block closes while
  it waits for its chain, as G30 says. The test used to restart its chains under the rules of release 4, which gave it a later block.
- **Fix:** The load and the steps are unchanged. The test takes from the history each refusal of such a request that overlaps a restart of
  one of its own chains and a cut-off, and those of its sender's later nonces that were already sent. Any other refusal still fails it.
- **Cost:** The history does not show the exact cut-off, so the test allows for 400 ms of the 2 s slot. A first version forgot the later
  nonces, and failed one run of six. A second did not ask for a cut-off, which an independent check found too loose.
- **Test:** `TestTheReleaseBeforeIsUpgradedWithNoStop`.
