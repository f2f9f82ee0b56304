# 4265. Before `finish-upgrade`, a refused claim strands a withdrawal

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The sequencers stayed away for a look-back after they had promised a withdrawal on a joined chain. Members refused its
  claim, and it ended as `held`.
- **Cause:** The fix of bug 4014 holds back the claim of a kept promise until its statement comes. But that claim is what vouches for a
  withdrawal.
- **Fix:** A member takes the claim if a waiting withdrawal needs it.
- **Cost:** Until `finish-upgrade`, the surety repays that one penalty if the statement comes later.
- **Test:** `TestBeforeRelease7AMemberTakesTheClaimThatAWithdrawalAwaits`.
