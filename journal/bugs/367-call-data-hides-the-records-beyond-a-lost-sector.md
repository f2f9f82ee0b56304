# 367. With ordinary call data, one lost sector costs a chain the rest of its log file

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One sector of a chain's log read as zeros, among transactions with ABI-encoded data. After a
  restart, nearly all later transactions were gone. Even where the search worked, the rest of the damaged block was.
- **Cause:** The search of bug 52 tried only the first eight places whose bytes could be lengths. In call data, every
  small number that zeros follow is such a place. And a rebuilt block ended at its first lost transaction, since the
  later receipts' cumulative gas seemed unknown.
- **Fix:** The search computes, for each such place, with which initial value its checksum would be right. A place
  counts among the eight only if the next record's value follows from that, which ordinary bytes do not achieve. It
  looks at up to 32,768 places. A rebuilt block also keeps the transactions after its last lost one, whose gas follows
  from the block's. Those between two lost ones of one block are still given up (bug 52).
- **Cost:** A client that fills its transactions with guesses has one chance in 65,000, for each lost sector just before
  them, of having a forged record set aside. A rebuild can write legs that have only a hash.
- **Test:** `TestTheRecordsBeyondALostSectorAreFoundAmongNumbersThatLookLikeLengths` and
  `TestARebuildKeepsTheTransactionsOfABlockBeyondOneThatIsLost`, which fail without the fix.
