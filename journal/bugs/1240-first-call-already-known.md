# 1240. A wallet's first call got "already known" after all sequencers had restarted

- **State:** fixed
- **Found by:** seed 14428092217245 of the simulation of whole nodes, at `3f06a491`
- **How it showed:** All sequencers restarted between the admission of a payment and its answer. The gateway sent its copy
  again, and the wallet was told that an earlier call had sent the transaction. The payment counted, but viem takes that
  error for a nonce that is too low.
- **Cause:** The book tells a gateway's copy from another call by the origins that it has admitted, and no checkpoint stored
  those. [Bug 60](060-ethers-payments-collapse.md) had accepted that as a cost, and the manual did not state it.
- **Fix:** From release 4 on, the head of a checkpoint has them. By our count that is up to 0.3 MB at 40,000 requests a second.
- **Test:** `TestARestoredBookTellsAGatewaysCopyFromAnotherCall`, which fails without the fix, and
  `TestACheckpointThatRelease3MayReadHasNoAdmittedOrigins`.
