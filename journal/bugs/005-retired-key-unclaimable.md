# 5. Clients can accept a retired key's receipt that nobody can claim

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** It was found by reading. While settlement is down, a client accepted ever later deadlines, beyond
  the last one for which a retired key binds. A gateway could also serve an old list of signers.
- **Cause:** The clients bounded a deadline only by a height that they estimated from the clock. A gateway read the
  signers and the latest block separately, perhaps from different nodes, and cached an old list as if it were new.
- **Fix:** Both clients, and `keelhaul verify` at a gateway, reject a deadline more than `retiredKeyLead` blocks after
  the settlement block that came with the list. That bound needs no clock. A gateway reads the block first, and then
  asks for signers that are at least as new, with a new optional parameter of `keelhaul_getSigners`. It does not cache a
  list whose block is old. A check against values that the user has saved cannot know of a retirement, and does not
  apply the bound.
- **Cost:** A new client whose gateway has just lost sight of settlement, and so names no block, cannot check a receipt,
  and ends in `outcome_unknown`.
- **Test:** `TestADeadlineThatARetiredKeyMayNotReachIsRejectedWhileSettlementIsDown`, its counterpart in the SDK, and
  `TestSignersAreNotServedWithTheHeadOfANewerRecord`, which fail without the fix. No script shows this bug on real
  processes.
