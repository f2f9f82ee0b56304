# 4670. A block is not mended if many sectors of one log record each survive on only one disk

- **State:** partly fixed
- **Kind:** loss
- **Known issue:** If over about 25 sectors of one log record read as garbage on all disks but one, not always the same one, and its own bytes look as random, its block may be gone although each byte survives (G23).
- **Found by:** the random damage that tests the fix of [bug 4618](4618-garbled-sectors-that-overlap.md)
- **How it showed:** 2 of 50,000 seeds with up to three lost sectors in each copy were not mended. They were not traced. The test shows one cause, with 24 sectors.
- **Cause:** Only the checksum tells which copy of such a sector is right. Each one multiplies the choices, and the search ends after a few thousand.
- **Fix:** If the search fails, `store.Solve` treats the checksum's 32 bits as linear equations, which settle up to 30 choices. That is 30 sectors with two copies, and 15 with
  three. Near that number the equations can have two solutions. The block's hash still decides. Beyond it the checksum has too few bits. Each sector then
  comes from the copy with the commonest bytes, and the equations settle the 16 closest calls. That mends all of 60 records of transfers with 64 to 512 such sectors,
  against none before. It cannot tell random call data from garbage, and may prefer garbage that repeats itself. Only the hashes of the transactions could tell those.
  That was not tried, since it needs a parser for each kind of record that can start in the middle.
- **Cost:** Up to 128 more checksums of a record that the search has not mended.
- **Test:** `TestARecordOfTransactionsIsMendedIfHundredsOfItsSectorsEachSurviveOnce`, `TestABlockIsMendedIfDozensOfItsSectorsEachSurviveOnce` and `TestALogMendsARecordOfWhichDozensOfSectorsEachSurviveOnce` fail without the fix. `TestARecordIsMendedIfMoreOfItsSectorsSurviveOnceThanItsChecksumHasBits` is expected to fail.
