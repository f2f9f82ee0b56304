# 1160. A wallet's spent nonce gets `outcome_unknown` during a chain's restart

- **State:** fixed
- **Found by:** a fresh seed of the simulation of whole nodes
- **How it showed:** Just after the orderly restart of a chain without a standby, a wallet got `outcome_unknown`, against G30.
- **Cause:** Before it passes on `nonce_too_low`, the gateway asks the chain whether that very transaction has the nonce. A restarted
  chain gets promises as soon as it seals, but refuses reads until its overdue blocks are final.
- **Fix:** The gateway asks again until the send's time is up, unless the leader has called the chain lagging.
- **Cost:** If the chain has just died, such a send gets its `outcome_unknown` after 5 s, and not at once.
- **Test:** `TestAResendWaitsForARestartingChainToAnswerReads`
