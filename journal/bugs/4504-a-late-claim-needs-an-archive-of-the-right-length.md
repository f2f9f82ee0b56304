# 4504. A successor took a late claim only from an archive that ended with the inherited record

- **State:** partly fixed
- **Kind:** loss
- **Known issue:** A successor refuses its predecessor's late claim if the only archive with the receipt's block stopped over a look-back before the inherited record's end (G37).
- **Found by:** an independent check of the fix of bug 1557
- **How it showed:** `claim --archive DIR` got `claim_expired` after a recovery from a backup, with an archive that was 66 blocks ahead of it. So it did with one that was 210 behind.
- **Cause:** The excerpt's path ends at a peak of the archive's own tree, and the successor knows only the inherited tree's.
- **Fix:** For an archive that is ahead, the successor accepts a path that passes through an inherited peak. One that is behind needs the later blocks' roots,
  which every member keeps in `record-roots`. The command does not read those yet.
- **Test:** `TestASuccessorTakesALateClaimFromAnArchiveThatIsAhead`. `TestASuccessorTakesALateClaimFromAnArchiveThatIsFarBehind` is expected to fail.
