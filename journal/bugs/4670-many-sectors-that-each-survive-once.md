# 4670. A block is not mended if many sectors of one log record each survive on only one disk

- **State:** open
- **Kind:** loss
- **Known issue:** If many sectors of one log record read as garbage on all disks but one, and not always the same one, its block may be gone although each byte survives (G23).
- **Found by:** the random damage that tests the fix of [bug 4618](4618-garbled-sectors-that-overlap.md)
- **How it showed:** 2 of 50,000 seeds with up to three lost sectors in each copy were not mended. They were not traced. The test shows one cause, with 24 sectors.
- **Cause:** Only the checksum tells which copy of such a sector is right. Each one multiplies the choices, and the search ends after a few thousand.
- **Fix:** None was tried. The checksum is linear, so equations could settle nearly 32 choices between two copies at once. The hashes of the transactions could settle more.
- **Test:** `TestARecordIsMendedIfDozensOfItsSectorsEachSurviveOnce` is expected to fail.
