# 424. A filter's poll that "had no effect" uses up blocks, which are never reported

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With Ferrow paused for 7 s, `eth_getFilterChanges` got `unavailable`, whose message says that the
  call had no effect. The next poll skipped blocks.
- **Cause:** The chain ran the call when it resumed, after the gateway had given up. The gateway answered as for any
  read.
- **Fix:** `eth_getFilterChanges` and `eth_uninstallFilter` get `outcome_unknown` if the chain does not answer, with the
  advice to read the skipped blocks by number. As with an Ethereum node, a lost answer still loses its changes.
- **Cost:** none
- **Test:** `TestAFilterPollWhoseAnswerIsLostIsNotRepeated`, which fails without the fix. The tester's script now passes.
