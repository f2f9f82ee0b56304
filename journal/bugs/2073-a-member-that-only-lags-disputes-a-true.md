# 2073. A member that only lags disputes a true block

- **State:** open
- **Found by:** an independent check, by reading
- **Kind:** slow or stopped
- **Known issue:** While one member is away, an oracle waits for the slower of the other two (G28).
- **How it showed:** In a test with one member current, one a block behind and one out of reach, an oracle refused a
  true block until the second had it.
- **Cause:** The fix of bug 1512 counts a ready member that lacks a block against it.
- **Fix:** None. In a [trial](../waits-tried.md) that excused a lag of one block, one member could invent a block. With
  the third member out of reach, only its signature could tell a true block from that. Members sign none (bug 1512).
- **Cost:** none
- **Test:** `TestAMemberThatOnlyLagsHoldsUpNoTrueBlock` is expected to fail.
