# 259. After a disk stall of over 18 s, senders whose leg missed its block get promises that must break

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 20 senders' legs missed a block as the sequencers' disks stalled for 24 s. Their next requests were
  promised when the stall ended, and all were paid.
- **Cause:** Held entries are decided before the book gets a newer settlement status. Only the block window could show
  the miss, and since the fix of bug 100 it left out the blocks that the chain had forgotten.
- **Fix:** The leader describes those blocks from its own settlement status, so the window covers every block that is
  not final in the book. The book's rules are unchanged. The held requests also met the escrow from before the stall,
  although penalties or a withdrawal may have emptied it (G9). They are now refused if the book's status is over 15
  blocks old and the escrow has shrunk since.
- **Cost:** Those requests get `unavailable`, even if the remaining escrow would have covered them.
- **Test:** `TestALegThatMissedItsBlockStopsItsSenderAfterAStallOfAnyLength` and
  `TestHeldRequestsAreNotPromisedAgainstEscrowThatLeftDuringAStall`, which fail without the fix. The tester's script now
  passes.
