# 806. A local network that was stopped amid a change of replicas does not resume

- **State:** fixed
- **Found by:** an independent check of the rolling upgrade, on real processes
- **How it showed:** `add-sequencer --dir` and `add-member --dir` failed after writing their entries, with `"" is no fault`,
  because the `keelhaul up` that should start the nodes was still release 1. After a stop, the nodes of a new `up` served,
  but it wrote no `cluster.json` in a minute, so repeating a command with `--dir` gave `no network is running`.
- **Cause:** `up` waits until every node is ready, and a replica that the log does not list never is.
- **Fix:** `up` does not wait for a replica that has no vote in the list of a ready one.
- **Cost:** none
- **Test:** `TestReplicasComeAndGoAndNothingIsRefused`.
