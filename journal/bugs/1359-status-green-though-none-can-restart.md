# 1359. `status` was green with a `network.toml` with which no node could restart

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After the entries had been reordered, a restarted sequencer refused its disk, and a chain was refused
  by its peers.
- **Cause:** The check for a restart compared only a node's name, role and genesis.
- **Fix:** It also compares both logs' founders, settlement's group and the inheritance.
- **Test:** `TestANodeKnowsThatItCouldNotRestartWithOtherFounders`
