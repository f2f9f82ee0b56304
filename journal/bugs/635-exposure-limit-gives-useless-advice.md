# 635. `exposure_limit` gives advice that does nothing in a batch

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It advised a `minPenalty` of 0, and the same refusal came again.
- **Cause:** The message did not name `acceptLowerPenalty`, which is off by default in a batch.
- **Fix:** It names that option, and a lower fee.
- **Cost:** none
- **Test:** none, since only a message changed.
