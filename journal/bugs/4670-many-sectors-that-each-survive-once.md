# 4670. A block is not mended if many sectors of one log record each survive on only one disk

- **State:** partly fixed
- **Kind:** loss
- **Known issue:** If over about 25 sectors of one log record of random bytes read as garbage on all disks but one, not always the same one, its block may be gone although each byte survives. That takes five or more such disks, or the loss of their `.sums` files too; a running node uses only its own. Nor are remains combined across kinds of file, such as a Raft log, an archive file and the record (G23).
- **Found by:** the random damage that tests the fix of [bug 4618](4618-garbled-sectors-that-overlap.md)
- **How it showed:** 2 of 50,000 seeds with up to three lost sectors in each copy were not mended. They were not traced. The test shows one cause, with 24 sectors.
- **Cause:** Only the record's checksum told which copy of such a sector is right. Each one multiplies the choices, and 32 bits settle at most 30.
- **Fix:** `store.Solve` treats the checksum's bits as linear equations, and beyond those prefers the copy with the commonest bytes. That mends transfers, but no random call data.
  So a log now also stores the checksum of each 4 KiB of a record, in a `.sums` file beside its segment, and `store.Rescue` mends page by page. Opening an older log adds the file.
  Of 40 random records with 64 sectors that each survive once, none was mended before. Now all are with two to seven disks, 36 with eight, and 30 with nine.
  - *The transactions' hashes cannot judge.* A transaction can have 256 sectors, and a hash only confirms a whole guess. No search reaches 2^224 of those.
- **What remains:** With *n* copies, a wrong choice has a page's checksum in about *n*^9 of 2^32 pages: one in 2,000 for five copies. The block's hash then refuses the result.
  Finer checksums would end that, but each append and each start would have to compute them. The present ones were computed already.
- **Cost:** A thousandth more disk, and one more small write for each sync of a large record, which is not synced itself. The sequencers' log has no such file. Release 6 ignores them.
- **Test:** `TestARecordIsMendedIfMoreOfItsSectorsSurviveOnceThanItsChecksumHasBits`, `TestARecordOfTransactionsIsMendedIfHundredsOfItsSectorsEachSurviveOnce`, `TestABlockIsMendedIfDozensOfItsSectorsEachSurviveOnce` and
  `TestALogMendsARecordOfWhichDozensOfSectorsEachSurviveOnce` fail without the fix. `TestARecordIsMendedIfEachSectorIsGarbledOnTenOfElevenDisks` is expected to fail.
