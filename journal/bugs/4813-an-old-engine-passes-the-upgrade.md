# 4813. `finish-upgrade` and `status` pass an engine of release 6

- **State:** fixed
- **Found by:** an independent check of upgrades
- **How it showed:** A chain's node ran release 7, and its engine release 6. `status` was green and `finish-upgrade` succeeded, but no block or receipt could be read.
- **Cause:** The node ignored that the engine lacked `eth_condition`, and the commands know no engines.
- **Fix:** Such a node is not ready, says why, and counts as one of release 6. It goes on sealing.
- **Cost:** none
- **Test:** `TestANodeBesideAnEngineOfRelease6CountsAsThatRelease`
