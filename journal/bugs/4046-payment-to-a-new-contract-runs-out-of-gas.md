# 4046. A payment to a contract that the same client has just created is signed with 21,000 gas, and fails

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With legs that took 150 ms to reach their chain, 9 of 9 such payments ran out of gas.
- **Cause:** The estimate of payments waited for no leg, and so looked for code in a state that lacked the promised creation.
- **Fix:** Nobody guesses gas. The chain answers at once only for recipients that have a nonce and no code, and for any other waits for the
  promised legs. Both clients treat a payment without gas as they treat a call with data, in a replacement too. If the chain gives no estimate
  and gets no promises, the gateway says `chain_lagging` within a second, so a dead chain holds up a pipeline no longer than before.
- **Tried first:** A wait of 250 ms, and then 84,000 gas. That failed for a contract that needs more. Only a limit of 2^24 is enough for every
  recipient, and twenty such payments would close the chain. Waiting only for the sender's own legs and for direct creations would miss a stranger's factory.
- **Cost:** Availability. While an engine is down, a payment without gas waits for it, and after 10 s ends in `unavailable` with nothing signed.
  So does one to an unused address while slow contracts hold the engine up, as a wallet's does (bug 2800). A call that names its gas waits for nothing.
  A replacement that reverts on the promised state needs its gas. Each estimate asks the leader for its last leg.
- **Test:** `TestOnlyAPaymentWhoseRecipientAPromisedLegMayCreateWaitsForIt`, `TestAnEstimateThatAClosedChainCannotGiveIsRefusedAsASendIs`,
  `TestAQuestionThatFailsAsAWholeSpoilsNoRequest`, `TestNoReplacementIsSignedWithGuessedGas`, and `sdk/test/batches.test.ts`.
