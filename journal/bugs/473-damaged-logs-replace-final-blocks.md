# 473. One bad bit in each member's Raft log makes settlement replace final blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The bits were in three different blocks of the last minute. The members became ready, and wrote
  other blocks in the place of 12 of 27 final ones, although two disks held each of those intact. Honored promises
  became `unknown`, and a deposit was gone.
- **Cause:** Each log and each record was cut at its damage. The longest log won, and its leader ended the next block
  again. Nobody asked whether a record, or the blocks beyond damage, went further than that log.
- **Fix:** In a unanimous election, each voter says how far its disk goes, and the winner tells all the furthest. No
  member is ready, and no leader ends a block, before it has come that far. A member with blocks beyond damage fetches
  until it has got them back, whatever its log says. The leader then goes on from its record (bug 472). Salvaged blocks
  that turn out to be of another history are not waited for.
- **Cost:** If a block is lost from every log and every record, while a disk has later ones, settlement now makes no
  blocks until the operator gives those up. That also holds for a damaged backup. `LogEnd` has two new uses, which
  earlier versions ignore.
- **Test:** `TestSettlementGoesOnFromARecordThatIsAheadOfEveryLog` and `TestALeaderEndsNoBlockThatAMemberHasHad`, which
  fail without the fix, and `TestTheSalvagedBlocksOfALostHistoryAreNotWaitedFor`. The tester's script passes.
