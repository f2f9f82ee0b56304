# 126. Whoever runs an oracle can crash all three sequencers with its node token

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Idle HTTP connections with an oracle's token used up the sequencers' file descriptors, and they
  exited.
- **Cause:** A connection that had shown a valid token was no longer counted at all, and every role accepted an oracle's
  token. At the peer port, any valid certificate had the same effect.
- **Fix:** An authenticated connection, at either port, moves to a bounded pool in which the node that has most loses
  one first. An oracle's token is valid only at settlement members.
- **Cost:** None.
- **Test:** `TestANodeTokenDoesNotLiftTheBoundOnConnections`, which fails without the fix, and
  `TestANodeTokenIsValidOnlyFromACallerInTheNetworkToItsReceiver`. The tester's script now passes.
