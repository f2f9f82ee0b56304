# 442. Once the record is pruned, one bad bit on each member still ends settlement

- **State:** limit
- **Found by:** an independent tester, who attacked the fix of bug 420
- **How it showed:** The members had pruned block 1. One bit flipped in each one's record, in three different blocks.
  All three stayed at block 0 for good, although every block was intact on two disks.
- **Cause:** The damage left each checkpoint ahead of its record, so no member had a state. Without one, a member could
  neither serve a block nor add one.
- **Fix:** Damage is a hole. Members fill each other's holes by hash, without a state or a leader, before any election.
  A block older than the look-back stops nobody, even if every member lacks it. See [holes.md](../holes.md).
  Damage no longer gathers unseen: members, oracles and chains keep reading their blocks, and repair what they find.
- **Cost:** Reads of up to 1 MiB a second for the record and for each chain. The page cache can hide damage for an hour, and
  for longer in a log's newest file. Damage to the Raft logs of most members needs `keelhaul recover`.
- **Test:** `TestDamageThatNobodyReadsIsFoundAndRepaired`, `TestARepairerFindsDamageThatNobodyReads`,
  `TestPrunedRecordsWithDamageInDifferentBlocksGiveAWholeOne`,
  `TestSettlementRepairsWhatItCanProveAfterAllMembersHaveStopped` and
  `TestARecentBlockThatNoMemberHasKeepsTheNodeDownAndNamesTheCommand`.
- **Later:** The proof of the limit assumed that damage hits the same bytes of every copy. A member now also mends a block from what is left of the copies: it takes each byte
  from most of them, tries each copy where there is no majority, and checks the result by its own checksum and the block's hash. The remains follow the end of the
  usual transfer, where release 6 does not read. `TestABlockThatIsDamagedAtOtherBytesOnEveryMemberIsMended` fails without that. Rollups' blocks are not mended so; see bug 4301.
- **Limit:** The rules read the last 420 blocks or so. If the same bytes of one of those are damaged on every member, settlement stays down
  and names `keelhaul recover`, which can take it from an oracle. A block that has lost the same bytes in every copy is gone: two
  records that differ only in those bytes leave the same copies. See bug 1599.
