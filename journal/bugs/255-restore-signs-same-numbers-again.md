# 255. Sequencers restored from a backup sign the last sequence numbers again, for other blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A backup froze the sequencers' disks while five requests were in flight. They were then placed anew
  and signed, and no promise followed. Restored from that backup, the sequencers served at once, and signed the same
  five numbers for another block. The bond was slashed.
- **Cause:** The check of bug 69 compared only the highest sequence number. The backup had the requests but not the
  entry that placed them anew, and so reached the same number with other promises.
- **Fix:** Legs and statements come with their basis: the last entry of the sequencers' log that they depend on. Chains
  and settlement store the latest basis, and report it as witnesses. A log that ends before it wins no unanimous
  election. A basis is committed, so intact disks always reach it. That also covers a backup whose last entries a later
  leader overwrote.
- **Cost:** New fields in messages, in settlement's entries and checkpoint, and in a chain's log and checkpoint. Disks
  without them are still read. Such a backup needs an override.
- **Test:** `TestABackupThatWouldGiveTheLastNumbersToOtherBlocksDoesNotServe`, which fails without the fix, with either
  kind of witness. The tester's script now passes.
