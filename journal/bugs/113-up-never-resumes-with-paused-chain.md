# 113. `keelhaul up` cannot resume a network in which a chain is paused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `up` printed nothing for five minutes, and then stopped every node.
- **Cause:** It waited for every chain to accept requests.
- **Fix:** It does not wait for a chain that only the operator can reopen: one that is paused, or lacks collateral. Its
  error names the chain.
- **Cost:** none
- **Test:** `TestANetworkThatWaitsForItsOperatorResumes`, which fails without the fix. The tester's script now passes.
