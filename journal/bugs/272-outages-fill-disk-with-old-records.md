# 272. Each long outage of a member or an oracle leaves a whole record on its disk

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** An oracle that was down until the members had pruned its next block filled its disk with
  `set-aside`, and stopped. That breaks G42.
- **Cause:** The fix of bug 231 kept every record that a node gave up, because nothing showed whether it was a lost
  history.
- **Fix:** Every store remembers eight bytes of each block's hash for 2^22 blocks, and a member that offers a checkpoint
  sends those of the asker's last block. If half of the members that it asks confirm that block, the node's record is a
  part of their history which they have pruned, and it is dropped. Without that proof it is still set aside, since it
  may be the only copy of a lost history. The entry for DiskLow now names the directory. No rule can drop the rest. Take
  a node whose last block no member can confirm. In one history, the members have pruned that very block. In another,
  they went back to a backup, and have written and pruned another. Without a fingerprint they send the same checkpoint
  and blocks, whose hashes do not show which parent they had long ago. To drop the record loses the only copy in the
  second history (C3), and to keep it costs room in the first. Fingerprints for ever would grow with time themselves. A
  member with a new disk could copy them from its source, but then two confirmations might be one member's word, so that
  was not built.
- **Cost:** A file of up to 32 MiB, with a small write for each block. The header of a record stream that starts with a
  checkpoint has a fourth number. A confirmed record was dropped even if its node had a larger `retain_mib` than the
  members: see bug 294.
- **Test:** `TestARecordThatHalfOfTheMembersConfirmIsNotSetAside`, which fails without the fix, and
  `TestANodeThatHasGivenUpALostHistoryDoesNotConfirmIt`. The tester's scripts now pass, as do those of bug 231.
  `TestNothingIsSetAsideAfterAnOutageInWhichTheMembersGotNewDisks` is expected to fail.
  `TestTheBlocksOfARebuildThatBrokeOffAreNotSetAside` covers blocks without a checkpoint, and failed before.
- **Known issue:** A member or an oracle that returns after the others have pruned its next block leaves its old record
  under `set-aside` if most members cannot confirm it: they are down, have new disks, or were away too, or 48 days have
  passed. So does one with higher limits of retention than theirs. Delete it unless you need it, or settlement was
  restored from a backup.
