# 3464. `add-member` gives up if its new member is unready for a moment

- **State:** fixed
- **Found by:** [the final check of release 6](../runs/final-check-of-release-6.md)
- **How it showed:** After 29 s of catching up at full load, `add-member` ended with "settlement-4 is not ready". The disk that all nodes shared had just begun to stall.
- **Cause:** `Group.awaitReady` polls until the node is ready, and then returns the result of one `CheckFit`, which reads the status again.
- **Fix:** The poll goes on if that check has failed only because the node is not ready. Any other defect still ends the command.
- **Cost:** None.
- **Test:** `TestANewReplicaThatFallsBehindAgainIsStillAwaited` fails without the fix.
