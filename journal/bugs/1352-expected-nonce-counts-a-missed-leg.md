# 1352. A refusal's `expectedNonce` counted a leg that had missed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A transaction that was signed with that nonce left a gap.
- **Cause:** The book named the next nonce after all open legs, even while one was in doubt.
- **Fix:** The book tells the gateway of the doubt. That waits until the leg is final, and names the nonce then.
- **Cost:** Such a refusal takes up to 5 s, and is then `sender_recovering`.
- **Test:** `TestARefusalNamesNoNonceThatCountsADoubtfulLeg`, `TestARefusalSaysWhatTheBookKnowsOfItsNonces`
