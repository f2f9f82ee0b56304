# 1424. The restart of a chain refused the requests that waited

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A spend of a promised credit got `chain_lagging` 0.6 s after the SIGTERM, and so did quotes, while
  new transfers were served.
- **Cause:** Only gateways knew of the restart, and held only new requests for promises.
- **Fix:** Each entry names the restarting chains, and a request that waits goes on waiting for them. Gateways hold
  quotes too. Waiting for every lagging chain would have let a dead one hold up requests for the others.
- **Cost:** An optional field in entries.
- **Test:** `TestARequestGoesOnWaitingWhileItsChainRestarts`
- **Later:** An independent check found that a large penalty still got `exposure_limit`, while the chain was open but not healthy.
  It waits too: `TestALargePenaltyGoesOnWaitingWhileItsChainRestarts`.
- **Last part:** Entries lacked that field until `admin finish-upgrade`, because release 4 could not read it. No replica
  of that release can join any more, so every entry has it: `TestTheBookLearnsOfARestartBeforeTheUpgradeIsFinished`.
