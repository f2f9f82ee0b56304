# 2240. A wrong waiver forks the record

- **State:** limit
- **Found by:** an independent review, by reading
- **How it showed:** Only in the limits of G35. Most members go back together with their anchors, the one witness that knows a later
  block is down, and the operator waives it. The members then publish other blocks under the same numbers.
- **Cause:** A waiver is the operator's word that the witness knows nothing newer.
- **Fix:** None is possible. It takes the rollback of bug 418, since any anchor that is ahead stops the election, waiver or not. A witness
  that returns with another block stops, and names `keelhaul recover`.
- **Test:** `TestMembersElectOnceTheAbsentWitnessesAreWaived`, `TestAMembersOwnWaiverHoldsThroughItsPeersRestarts`
- **Limit:** Take two runs in which a witness never returns. In the first, the members stopped at block n. In the second they went on, and
  their disks and anchors were put back to block n. Every node that answers sees the same in both. Without a waiver, the loss of one
  chain's machine would end settlement for good, so the first run must go on from block n, and then the second does too. To go on under a
  new genesis in both would undo the same blocks, and make every client and contract change its domain after a mere restart.
