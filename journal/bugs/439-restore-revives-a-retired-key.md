# 439. A restore makes a retired signing key active again, and `status` is green

- **State:** fixed
- **Found by:** two independent testers
- **How it showed:** Settlement went back to a backup from before a `retire-signer` and a deposit. Nothing had been
  promised since, so the network served again by itself. The key was active, the deposit was gone, and after the
  runbook's steps `status` found no problem. Before the fix of bug 434, such a network stayed closed.
- **Cause:** Only the record says that a key is retired. The sequencers notice a rollback by heights and counts, which
  the chains now restore. The runbook's chapter on two histories did not mention the lost commands.
- **Fix:** Settlement is never restored. A successor has new signers, and refuses to add a predecessor's key. `keelhaul
  recover plan` says which blocks are lost with their deposits. The sequencers' memory of retired keys is gone. See
  [successors](../successors.md).
- **Cost:** A deposit that only lost blocks held must be repeated.
- **Test:** `TestNoOperatorTransactionOfALostHistoryActsInASuccessor`.
