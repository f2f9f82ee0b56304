# 187. `eth_getTransactionByHash` denies a landed transaction while the sequencers do not answer

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the sequencers paused, the call waited for seconds, and answered null although the transaction
  had landed meanwhile.
- **Cause:** The gateway took the leader's silence for the absence of a promise, and returned the chain's answer from
  before the wait.
- **Fix:** If the leader does not answer, the gateway asks the chain again. If the transaction is still in no block, the
  answer is `unavailable`.
- **Cost:** While no leader answers, a hash that was never sent gets `unavailable` too.
- **Test:** `TestATransactionIsNotDeniedWhileTheLeaderIsSilent`, which fails without the fix. The tester's script now
  passes.
