# 4703. A promise that is lost with its gateway is paid only on its holder's claim

- **State:** partly fixed
- **Kind:** loss
- **Known issue:** A lost promise is paid only if its holder claims it, if its gateway died with the sequencers, or if a successor has lost its recorded statement. A plain wallet holds no receipt. Nor does a gateway keep more than its last 262,144 receipts (G33).
- **Found by:** an independent review
- **How it showed:** By reading. It is the rest of [bug 4702](4702-a-wallet-cannot-claim-what-an-override-lost.md).
- **Cause:** A gateway saved its last receipts only after 5 s without a leader, and a recovery did not read that file. With settlement down and a leader alive, it saved nothing.
- **Fix:** A gateway also saves when it is stopped, and when it has held unrecorded receipts for 5 s without a new one. `recover` carries the file to the successor's gateway of
  the same name. A successor begins with an override, so that gateway claims them. That does not cover a power cut that takes the gateway too, nor the older promises that a
  recovery from a backup loses. For those, each receipt would have to be on the gateway's disk before its answer, and stay until the next backup. That was not tried.
- **Cost:** A gateway's stop writes one file. A successor pays the penalty of each such promise, as on its holder's claim, even if it then seals the legs.
- **Test:** `TestAWalletIsPaidForAPromiseThatASuccessorHasLost` and `TestReceiptsAreSavedAtAStopAndWhileSettlementIsDownAlthoughTheLeaderIsHeard` fail without the fix.
  `TestAReceiptIsClaimedAlthoughItsGatewayDiedWithTheSequencers` is expected to fail.
