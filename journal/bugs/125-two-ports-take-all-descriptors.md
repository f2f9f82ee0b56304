# 125. A stranger's idle connections to a node's two ports crash it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a limit of 4,096 open files, idle connections to both ports made all three sequencers exit,
  because their logs could not open a file.
- **Cause:** Each port's guard gave unauthenticated clients half of the process's limit, and a node has two ports. A
  gateway's relayed calls came on top.
- **Fix:** `ratelimit/descriptors.go` divides the limit once for the process, among clients, handshakes, other nodes and
  relayed calls. At least five sixteenths are left for files and the node's own calls.
  The smaller pool of relayed calls caused bug 200.
- **Cost:** Clients get at most a quarter of the limit on open files, and no longer half.
- **Test:** `TestBothPortsTogetherLeaveDescriptorsForFiles`, which fails without the fix. The tester's script now
  passes.
