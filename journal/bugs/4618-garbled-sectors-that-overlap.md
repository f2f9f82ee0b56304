# 4618. A block is not mended if garbled sectors overlap in most of its copies

- **State:** open
- **Kind:** loss
- **Known issue:** If sectors of a block read as garbage on every disk, and those overlap on most disks, the block may be gone although each byte survives on some disk (G23).
- **Found by:** an independent check's random damage, with garbage in place of zeros
- **How it showed:** A chain stayed down after sectors of all four copies of about half of its blocks were garbled. That run was not traced. The test shows one cause.
- **Cause:** Where the copies have no majority, `store.Combine` takes one copy for the whole stretch. Zeros show where a copy's damage ends, and garbage does not.
- **Fix:** None was tried. A stretch could be split at each copy's sector boundaries, which `disk.Remains` would have to tell.
- **Test:** `TestGarbledSectorsThatOverlapAreMended` is expected to fail.
