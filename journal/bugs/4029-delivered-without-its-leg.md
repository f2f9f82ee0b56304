# 4029. A receipt came as delivered although its chain never had the leg

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After all sequencers, or one chain, had been away for over 30 s, repeats with `waitFor: "delivered"` got receipts
  for promises that were already broken, against G22.
- **Cause:** The gateway only compared the leg's place with how far its chain had come. That also passes a block that was sealed
  without the leg. And it let a receipt go once its deadline had passed. The repeat of a forgotten request got its broken promise's
  receipt without any check.
- **Fix:** If a leg's block may have sealed, by any clock, the gateway asks each chain where it has its leg, and an oracle for the
  verdict. The receipt leaves only if every leg is in its place and no oracle calls it broken, or if it is honored. If every leg has
  missed, the answer is `promise_broken`. Clients take that to mean that nothing has landed, so a promise that has broken in any other way gets
  `outcome_unknown`, with a message that says so.
- **Cost:** Nothing for a delivery before its block is due. A later one takes a read for each leg and one of the verdict, and up
  to 0.5 s more while the oracles are silent.
- **Test:** `TestAReceiptComesAsDeliveredOnlyIfItsChainsHaveTheLegs`. `TestALagBreaksABundleAndItIsPaidOnce` and
  `TestALaggingAndAHaltedChainHarmNoOther` had relied on the bug to get their receipt. They now demand that none comes as delivered.
