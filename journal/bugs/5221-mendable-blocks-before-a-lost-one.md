# 5221. A recovery mends no settlement block right before one that is gone

- **State:** open
- **Kind:** loss
- **Known issue:** If settlement blocks are damaged on every disk, and the next one is gone, `recover` drops them too, although each of their bytes survives (G23). A successor is needed in either case.
- **Found by:** an independent check of the fix of [bug 5157](5157-a-recovery-mended-no-settlement-block.md)
- **How it showed:** In two runs of two. Three of 294 plans under nearly the most damage were not whole either. In one, a record's header was damaged in every copy. The others were not traced.
- **Cause:** Only a checksum of 32 bits vouches for a mended block, and the search can meet that by chance. So its hash must be known, and the lost block had it.
- **Fix:** None was tried. The record's own index has the hash, and could count if it is the same in most copies.
- **Test:** `TestASettlementBlockIsMendedAlthoughTheNextIsGone` is expected to fail.
