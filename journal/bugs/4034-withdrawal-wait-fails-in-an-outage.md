# 4034. The wait for a withdrawal ends in a refusal while its chain is away, and the withdrawal is credited

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain paused for 25 s just as a withdrawal was promised. The wait ended in `sender_recovering`, in both
  clients, and the ledger got the ether.
- **Cause:** The wait reads the pending nonce, and returned each error of that read which was not on the list of passing ones.
- **Fix:** It goes on through `sender_recovering` and `chain_lagging`. A wait for a withdrawal or a payout now ends only in a
  finding about that call, or in `outcome_unknown`.
- **Cost:** The pause between two looks grows from 0.2 to 1 s, so that many waits leave the rate to other calls.
- **Test:** `TestAWaitEndsOnlyInAFindingOrAsUnknown`, and `sdk/test/unknown.test.ts`.
