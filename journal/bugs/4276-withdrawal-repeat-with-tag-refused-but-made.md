# 4276. A withdrawal's repeat in a new process ends in a refusal, and the withdrawal is made

- **State:** fixed
- **Found by:** a tester of the fixes
- **How it showed:** A link held the first copy. The repeat with its nonce and tag got `chain_lagging`, and then the copy arrived.
- **Cause:** The fix of bug 4033 ended the doubt once the nonce was free, which proves nothing of another client's copy.
- **Fix:** A client that gets a tag from elsewhere keeps refusals unknown for a minute, which outlasts that copy's blocks.
- **Cost:** None.
- **Test:** `TestAnotherClientsWithdrawalStaysUnknownUntilItsCopyHasExpired`, and `sdk/test/unknown.test.ts`.
