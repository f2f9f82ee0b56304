# 2169. A dead oracle tripled the wait for "nonce too low"

- **State:** fixed
- **Found by:** seed 34800427380632 of the simulation of whole nodes
- **How it showed:** A wallet waited 1.6 s for that refusal, while the only oracle had no power (G28).
- **Cause:** After 0.5 s the gateway dropped its questions to a distant chain, waited as long for the oracle, and began
  again.
- **Fix:** It asks the record beside the chain, and takes the first answer.
- **Cost:** Two goroutines for each such refusal.
- **Test:** `TestASlowChainIsAskedOnlyOnceWhileNoOracleAnswers`, which failed before the fix.
