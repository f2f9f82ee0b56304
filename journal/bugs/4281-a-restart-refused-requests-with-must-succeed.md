# 4281. A planned restart of an EVM chain's node refused requests with `mustSucceed`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In three restarts, up to 29 such requests got `unavailable`, and no plain one did, against G30.
- **Cause:** The hold for a restart comes before the trial. But a node stops answering before the leader says that it restarts, and
  takes legs again before it answers reads.
- **Fix:** A trial that meets a restart waits for its end and is made again, within the hold's 3.5 s.
- **Cost:** A trial that meets any other outage is refused 100 ms later.
- **Test:** `TestATrialThatMeetsARestartIsMadeAgain`.
