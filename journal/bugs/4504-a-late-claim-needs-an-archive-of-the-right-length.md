# 4504. A successor took a late claim only from an archive that ended with the inherited record

- **State:** fixed
- **Found by:** an independent check of the fix of bug 1557
- **How it showed:** `claim --archive DIR` got `claim_expired` after a recovery from a backup, with an archive that was 66 blocks ahead of it. So it did with one that was 210 behind.
- **Cause:** The excerpt's path ends at a peak of the archive's own tree, and the successor knows only the inherited tree's.
- **Fix:** For an archive that is ahead, the successor accepts a path that passes through an inherited peak. One that is behind needs the later blocks' roots,
  which every member and backup keeps in `record-roots`. `--archive` may now be repeated, and the command takes the block from one directory and the roots from
  all. That also bridges an archive's gaps. A successor now also takes a leg in block 0, or on a chain that its predecessor never had, as missed, as the predecessor did.
- **Cost:** The old directory of one member must be kept beside an archive that had stopped. To inherit the roots instead would add up to 64 MB to every node's configuration.
- **Test:** `TestASuccessorTakesALateClaimFromAnArchiveThatIsAhead`, `TestASuccessorTakesALateClaimFromAnArchiveThatIsFarBehind`,
  `TestASuccessorPaysExactlyTheLateClaimsThatItsPredecessorWouldHave` and `TestASuccessorPaysALateClaimFromItsPredecessorsDisk`.
