# 271. `keelhaul status` is green for a gateway that reaches no node's HTTP port

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Behind a firewall that passed only the peer ports, no client could use a new gateway, and `status`
  exited 0.
- **Cause:** A gateway reported only whether it follows a leader.
- **Fix:** A gateway probes the HTTP ports of the chains, members and oracles, and `keelhaul status` names each ready
  node that it cannot reach. `/readyz` is unchanged, since an outage of one chain must not take every gateway out of a
  load balancer. No alert was added.
- **Cost:** One connection from each gateway to each of those nodes every 5 s, and up to ten tries a second while a node
  is down.
- **Test:** `TestTheStatusNamesTheHTTPPortsThatCannotBeReached` and `TestProblems`, which fail without the fix. The
  tester's script now passes.
