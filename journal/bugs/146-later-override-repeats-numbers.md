# 146. A third override within about an hour signs a lost sequence number again

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The second override's only promise was lost before any other node had seen it. The first promise
  after the third override had the same number, and 950 ether of the bond was burned.
- **Cause:** An override could sign promises while only the sequencers' disks held its new numbers. If those were lost,
  only the clock told the next override how far to skip. A least skip of 2^32 numbers also took an override 68 minutes
  ahead of the date, so the next one computed the same number even with a right clock.
- **Fix:** Settlement now takes the jump of the numbers at once, without a statement, and no chain reopens before it
  has. An override starts only from a recent settlement status, and skips 2^22 numbers past it, which is more than can
  be unrecorded. So the numbers no longer depend on any clock. The date remains a second guard, for a settlement that
  has lost its own disks. That guard fails if the clock is wrong too: two overrides then have the same knowledge, and
  no date that is sure to rise. An earlier guard added up to 2^44 for a clock that is behind but running. It was
  removed, because it let false reports use up the numbers (bug 195).
- **Cost:** Settlement's entries have version 3, and those of version 2 are still read. The record's format is the
  same, but its numbers may now skip at a block without statements. An override waits for a recent settlement status.
- **Test:** `TestAnOverrideSkipsALostEraAlthoughTheClockWasSetBack` and
  `TestNoPromiseFollowsAnOverrideUntilSettlementHoldsItsJump`, which fail without the fix, and
  `TestAnOverrideSkipsTheNumbersOfAnEraThatNobodyKnows`. The tester's script passes.
  `TestAnOverrideWhoseClockIsBehindSkipsAnEraThatNobodyKnows` is expected to fail.
- **Known issue:** If the sequencers, settlement and the chains all lose every trace of an override, and the operator's
  clock is behind the date of an override, the next one can sign the lost sequence numbers again.
