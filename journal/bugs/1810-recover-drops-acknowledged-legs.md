# 1810. `keelhaul recover` dropped legs that an intact chain had acknowledged

- **State:** fixed
- **Found by:** the simulation of whole nodes
- **How it showed:** The members went back to old disks while a block was open, and the power was cut for the recovery.
  The successor broke a held promise on a chain that had lost nothing. No release had this bug.
- **Cause:** Acknowledged legs are durable in the new log of received legs, and not always in the log of blocks. Only a
  node's start read the former.
- **Fix:** A recovery reads it too. A successor gets those legs, on both kinds of chain, a new group gets the log, and
  their sequence numbers count as witnessed.
- **Test:** `TestARecoveryKeepsALegThatWasAcknowledged`
