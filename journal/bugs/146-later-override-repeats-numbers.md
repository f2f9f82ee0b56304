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
  has lost its own disks. The command also notes each date in the operator's directory. If the clock is well before that
  date, the next override is dated 2^20 s after it, which skips 318 days at full load. No node can move that date
  without the operator. What is left cannot be fixed. Let two overrides start from the same backups of every node and of
  the operator's directory, with a clock that shows the same. They then have the same inputs, so whatever the first one
  chose, the second chooses too. Chance would only make that less likely, and 53 bits leave little room: an earlier
  guard that added up to 2^44 let false reports use up the numbers (bug 195). The same holds for a clock that is set
  back to just after the noted date: it looks like a right clock after a short era, and to skip far in that case would
  take the numbers of every repeated override ahead of the date, and so void the second guard.
- **Cost:** Settlement's entries have version 3, and those of version 2 are still read. The record's format is the same,
  but its numbers may now skip at a block without statements. An override waits for a recent settlement status. A new
  file in the configuration directory.
- **Test:** `TestAnOverrideSkipsALostEraAlthoughTheClockWasSetBack` and
  `TestNoPromiseFollowsAnOverrideUntilSettlementHoldsItsJump`, which fail without the fix, and
  `TestAnOverrideSkipsTheNumbersOfAnEraThatNobodyKnows`. The tester's script passes.
  `TestAnOverrideSkipsALostOneThatOnlyTheOperatorsDirectoryKnows` fails if the command ignores the note.
  `TestAnOverrideWhoseClockIsBehindSkipsAnEraThatNobodyKnows` has no note, and is expected to fail.
- **Known issue:** If the sequencers, settlement and the chains all lose every trace of an override, and the operator's
  clock is wrong too, the next override can sign the lost sequence numbers again. That takes the loss of the file
  `last-override` as well, or a clock that is set back to about its date.
