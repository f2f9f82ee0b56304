# 4226. The SDK's wait for a withdrawal never ends in a successor

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** After a recovery, a wait from before neither returned nor failed.
- **Cause:** The error that says that the network is replaced has the reason `unavailable`, so the wait took it for an outage.
- **Fix:** The wait ends in `outcome_unknown`, with that cause.
- **Cost:** None.
- **Test:** `sdk/test/unknown.test.ts`.
