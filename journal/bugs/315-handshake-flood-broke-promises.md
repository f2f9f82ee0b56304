# 315. A flood of handshakes on the peer ports broke two promises

- **State:** fixed
- **Found by:** `make test`
- **How it showed:** In one run of `TestNoFloodOnAnyPortBreaksAPromise`, under the race detector and on a busy host, 2
  of the last flood's 32 promises broke. The logs' ends showed a hand-over because "a follower reaches more gateways".
- **Cause:** Not that hand-over: it came after the last promise, and the election 2 s later was the network's shutdown.
  The rest of the logs is lost, so we starved the nodes in the same flood, and found two ways to break its promises. We
  cannot tell which of them that run met. First, the chain is short of processor time. It then verifies the flood's
  megabytes more slowly than `chain_mib_per_second` assumes, and sealed the block while their legs were in its own
  sockets. It also takes its own slowness for a slow source, and fetches the same legs from the other sequencers. This
  needs no election. Second, a leader stands still for most of a second, just after it got a permit. Its successor must
  keep that entry's block, which has gone, as in bug 19. This took pauses of up to 0.8 s in every sequencer, and broke 1
  promise in 20 floods. With other programs on the cores, or pauses of up to 0.3 s, no promise broke in 62 floods. Those
  had over 80 changes of leader. Nor did one break at any of the 19 hand-overs for gateways that all our runs had.
- **Fix:** At first a seal waited for announced legs for one slot. Now both cases have the same cure.
  A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** Such a block is sealed late.
- **Test:** `TestAChainThatIsSecondsBehindWithItsLegsDropsNone` and `TestASealWaitsForLegsInVerificationThatNoPingHasAnnounced`.
