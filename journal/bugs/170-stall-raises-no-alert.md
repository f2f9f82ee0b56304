# 170. While the sequencers' disks stall, no alert says that no promise is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After 100 s without a promise, `status` showed six accepting chains, and only NoSpareReplica fired.
- **Cause:** Whether a chain was accepting did not depend on anything being committed.
- **Fix:** No chain is accepting while the leader has waited over 2 s for a commit, so ChainRefusing fires, and `status`
  and `keelhaul_slots` say so. Refused reads of the pending nonce are still not counted among a gateway's requests,
  since that metric counts requests for promises.
- **Cost:** none
- **Test:** `TestNoChainIsAcceptingWhileTheLogStalls`, which fails without the fix. The tester's script now passes.
