# 249. A promised leg of a bundle gets "nonce too low" when a wallet sends it again

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The error advised a look-up and then the next nonce. Before the fix of that look-up (bug 12),
  following the advice paid twice.
- **Cause:** The leader finds a repeat only among promises of one transaction, and the gateway then asked the chain only
  for a receipt, which an open leg does not have.
- **Fix:** The gateway also asks the chain for the leg's block, and answers `already_known`. Once that block is due, it
  waits to see the leg in it. A leg may still be on its way to the chain, so the gateway first waits until the chain has
  reached the commit cursor in the leader's next heartbeat (`awaitLegs`).
- **Cost:** `nonce_too_low` takes a heartbeat and three more reads from the chain. While the chain is behind, it waits,
  and may become `outcome_unknown`. The heartbeat has a new field, so the messages between nodes have version 9.
- **Test:** `TestAPromisedLegOfABundleIsAlreadyKnown` and `TestALegOnItsWayToTheChainIsAlreadyKnown`, which fail without
  the fix. The tester's script now passes.
