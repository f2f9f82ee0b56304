# 1424. The restart of a chain refused the requests that waited

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** missed answer
- **Known issue:** Until an upgrade from release 4 is finished, a chain's restart refuses the requests that already wait
  in the book (G30).
- **How it showed:** A spend of a promised credit got `chain_lagging` 0.6 s after the SIGTERM, and so did quotes, while
  new transfers were served.
- **Cause:** Only gateways knew of the restart, and held only new requests for promises.
- **Fix:** Each entry names the restarting chains, and a request that waits goes on waiting for them. Gateways hold
  quotes too. Waiting for every lagging chain would have let a dead one hold up requests for the others.
- **Cost:** An optional field in entries, from `finish-upgrade` on.
- **Test:** `TestARequestGoesOnWaitingWhileItsChainRestarts`
- **Later:** An independent check found that a large penalty still got `exposure_limit`, while the chain was open but not healthy.
  It waits too: `TestALargePenaltyGoesOnWaitingWhileItsChainRestarts`.
- **Still open:** Before `admin finish-upgrade`, and so during the upgrade from release 4, such a request is still refused.
  The schedule `changes` showed one, among 9,554 requests that were sent during restarts. The book must then decide as
  release 4 does. A gateway could ask again, which was not tried. `TestTheBookLearnsOfARestartBeforeTheUpgradeIsFinished`
  is expected to fail.
