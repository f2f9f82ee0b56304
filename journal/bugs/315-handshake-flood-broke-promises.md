# 315. A flood of handshakes on the peer ports broke two promises

- **State:** partly fixed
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
- **Fix:** A chain holds a seal back while a sequencer's Ping has announced legs for it that the chain lacks, at most
  until the next seal is due. With the chain running for a fifth of the time, 10 promises broke in 3 of 24 floods
  before, and none in 24 after. At a sixth, promises still broke with a wait of 1 s. Not fetching again during a
  verification saved too little, and was left out. Later, the seal also came to wait for legs in verification that no
  Ping has announced, since all Pings can wait behind legs. With verification slowed to 9 MB a second, the flood's test
  failed in 2 of 2 runs before that, and in none of 3 after. A seal now also [waits for a
  failover](../absent-follower.md), which covers a leader that stands still while another sequencer runs.
- **Cost:** Such a block is sealed up to 2 s late. A chain whose links lag still seals on time. Since bug 379,
  the wait also ends when no legs come in.
- **Test:** `TestASealWaitsBrieflyForLegsThatHaveBeenAnnounced` and
  `TestASealWaitsForLegsInVerificationThatNoPingHasAnnounced`, which fail without the fix. The flood's test is
  unchanged. `TestAChainThatIsSecondsBehindWithItsLegsDropsThem` is expected to fail.
- **Known issue:** On a host that is so busy that a chain falls over 2 s behind with its legs, or that all sequencers
  stand still for most of a second, a flood can still break promises. They are paid.
