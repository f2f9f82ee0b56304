# 325. A follower that is cut off silences the alert for a chain that gets no promises

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The follower was cut off while Quay was paused. Quay was resumed and then lagged, and ChainRefusing
  did not fire.
- **Cause:** The alerts took the highest value of all sequencers, and that follower's book still had the pause.
- **Fix:** Every alert that reads a book counts only the sequencers that are ready.
- **Cost:** none
- **Test:** A case of `TestPrometheusTakesTheRules`, which fails without the fix. The tester's script now passes.
