# 327. After a stolen key has slashed the bond, the runbook's key change waits five minutes for each key, and fails

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The sequencer was back with its new key within seconds, and the runbook's `restart` went on
  waiting. The stolen key stayed active meanwhile.
- **Cause:** `restart` waits for `keelhaul status`, which counts a slashed bond and a debt as problems. The runbook
  mends those only after the key change.
- **Fix:** `restart` passes the new flag `--ignore-collateral`. The entry for BondSlashed says to start the gateways
  again first.
- **Cost:** none
- **Test:** `TestProblems` checks which problems the flag ignores, and fails if it ignores none. The tester's script now
  passes.
