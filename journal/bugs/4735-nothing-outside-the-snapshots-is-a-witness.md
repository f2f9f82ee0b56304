# 4735. No command notices that all disks went back with their anchors

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** After the rollback of [bug 418](418-restored-network-repeats-numbers.md), `status` was green, and `recover` undid final blocks under the same genesis, with no flag.
- **Cause:** The proof that no node can tell holds only for the nodes. The operator's directory lies outside their snapshots, and knew no block.
- **Fix:** `status` and `backup` note in `seen.json` a block whose hash most members give. `status` fails if most later deny it, and `recover` then needs a successor. A plan also prints the age
  of the record's last block. An anchor's own age is lost when it is copied. A rollback to after the last noted block, or one that takes the directory along, still goes unnoticed.
- **Cost:** `status` makes two more calls to each member, and writes a file in the operator's directory.
- **Test:** `TestStatusNoticesThatEveryDiskAndAnchorHasGoneBack`, and a case of `TestTheGenesisStaysOnlyIfTheRecordIsProvablyWhole`, fail without the fix.
