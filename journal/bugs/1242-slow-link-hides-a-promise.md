# 1242. A gateway on a slow link found no promise for a transaction that had one

- **State:** fixed
- **Found by:** seed 10924013808205 of the simulation of whole nodes, at `bdc85cd9`
- **How it showed:** `keelhaul_getTransactionStatus` answered null for a leg of a receipt that a user had just got. The
  sequencers' messages to one gateway were delayed by 131 ms.
- **Cause:** The gateway searches up to the number in the leader's heartbeat, and took the second one to arrive for a new one.
  On such a link both can be older than a receipt from another gateway. We found this by reading, and the seed's story fits it.
- **Fix:** The gateway first sends the leader a query, and takes the heartbeat that follows the answer. An independent
  check of that on real processes found a second cause: after 400 ms of the leader's silence, a deposed leader's heartbeat was
  believed. Pausing two leaders in turn gave 13 such nulls, in 10 of 18 rounds. An older epoch is now ignored for 10 s, and
  the same script then gave none in 12,600 look-ups. Nobody else has reviewed that second change.
- **Cost:** A look-up that the record does not settle costs the leader a query, as a pending nonce does. So it is
  `unavailable` while the log stalls, or the client is shed.
- **Test:** `TestDelayedHeartbeatsHideNoPromiseFromALookUp` and `TestADeposedLeaderHidesNoPromiseFromALookUp`.
