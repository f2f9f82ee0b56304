# 107. `status` reports a stopped network as healthy if another runs on the same ports

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** For a network that had never run, `status` said that all 16 nodes were ready.
- **Cause:** The monitor checked only a node's name.
- **Fix:** `/status` gives the hash of the genesis. The monitor reports a node with another one, and uses nothing of its
  answer.
- **Cost:** none
- **Test:** `TestProblems`, which fails without the fix. The tester's script now passes.
