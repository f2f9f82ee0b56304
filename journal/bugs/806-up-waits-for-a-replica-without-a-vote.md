# 806. A local network that was stopped amid a change of replicas does not resume

- **State:** open
- **Found by:** an independent check of the rolling upgrade, on real processes
- **How it showed:** `add-sequencer --dir` and `add-member --dir` failed after writing their entries, with `"" is no fault`,
  because the `keelhaul up` that should start the nodes was still release 1. After a stop, the nodes of a new `up` served,
  but it wrote no `cluster.json` in a minute, so repeating a command with `--dir` gave `no network is running`.
- **Cause:** `up` waits until every node is ready, and a replica that the log does not list never is.
- **Fix:** None yet. `awaitService` should leave out such a replica.
- **Cost:** none
- **Test:** none
- **Known issue:** `keelhaul up` does not resume a local network that was stopped while a sequencer or a member was half
  added or removed. Finish that command before the stop, and after an upgrade restart `up` itself before any such change.
