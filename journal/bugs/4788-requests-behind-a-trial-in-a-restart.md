# 4788. Requests behind a trial get `unavailable` in a slow restart of its chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In one slow restart, 16 of 30 batches that began with a request with `mustSucceed` got `unavailable`.
- **Cause:** The wait for the restart put off only the tried request's deadline, and not those of its sender's later requests.
- **Fix:** It counts as held for all that wait in its lines, up to the same 3.5 s.
- **Not changed:** Requests that wait for a place among the chain's trials keep their time limit.
- **Cost:** A walk of those lines every 100 ms of a restart.
- **Test:** `TestARestartCountsAsHeldForTheRequestsBehindATrial`
