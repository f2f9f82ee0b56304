# 436. After a long outage of its chain, a payment that is called missed lands, and a new one pays twice

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Ferrow was down for 40 s with an open promise. `keelhaul verdict` said "legs [0] missed", the payer
  paid anew, and both payments landed. A wallet's resend got the plain refusal `chain_lagging` after the deadline.
- **Cause:** At the deadline the oracle counts each leg that is not final as missed, and the verdict is right (G2). But
  the command, the clients' documents and the gateway all took that to mean that the leg was lost.
- **Fix:** For a promise that broke at its deadline, the command says that the legs may still land, as do both clients'
  documents and the dashboard. The gateway takes such a verdict as no proof, and says `outcome_unknown` until the chain
  shows the block.
  Once the leader has forgotten the promise, a resend is a new attempt, and its refusal speaks only of that (G10).
- **Cost:** none
- **Test:** `TestAVerdictAtTheDeadlineWarnsThatTheLegsMayLand` and `TestAPromiseThatBrokeAtItsDeadlineMayStillLand`,
  which fail without the fix. The tester's script now passes.
