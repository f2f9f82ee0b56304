# 1729. A new group in a successor undid a `resume`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain that was paused at the succession was paused again.
- **Cause:** Without logs, the pauses came from the successor's genesis.
- **Fix:** `pause` and `resume` write `notes.json`, which counts where the logs may end sooner. A recorded promise also
  shows that a pause has ended.
- **Cost:** None.
- **Test:** `TestAPauseAndItsEndOutliveAllLogs`
