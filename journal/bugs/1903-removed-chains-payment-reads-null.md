# 1903. An old payment on a removed chain reads as null

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Once the oracles had pruned its promise, `keelhaul_getTransactionStatus` gave null.
- **Cause:** `ruleOutPromise` passed over the chains that had left, as if they had denied the hash.
- **Fix:** Such a chain rules nothing out, so the answer is `pruned`. Nor is a leg on it called `missed` after a
  recovery, when only the chain could confirm that.
- **Cost:** On a network that has removed a chain, and whose record is pruned everywhere or has had a recovery, that
  method says `pruned` of every unknown hash. An archive oracle avoids the first case.
- **Test:** `TestAHashIsNotRuledOutIfARemovedChainMayHaveHadIt` and
  `TestALegOnARemovedChainIsNotCalledMissedAfterARecovery`, which fail without the fix.
