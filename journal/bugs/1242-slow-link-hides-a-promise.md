# 1242. A gateway on a slow link found no promise for a transaction that had one

- **State:** fixed
- **Found by:** seed 10924013808205 of the simulation of whole nodes, at `bdc85cd9`
- **How it showed:** `keelhaul_getTransactionStatus` answered null for a leg of a receipt that a user had just got. The
  sequencers' messages to one gateway were delayed by 131 ms.
- **Cause:** The gateway searches up to the number in the leader's heartbeat, and took the second one to arrive for a new one.
  On such a link both can be older than a receipt from another gateway. We found this by reading, and the seed's story fits it.
- **Fix:** The gateway first sends the leader a query, and takes the heartbeat that follows the answer.
- **Cost:** A look-up that the record does not settle costs the leader a query, as a pending nonce does.
- **Test:** `TestDelayedHeartbeatsHideNoPromiseFromALookUp`.
