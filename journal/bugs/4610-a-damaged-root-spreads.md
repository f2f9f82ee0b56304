# 4610. A damaged root of a pruned block spreads to each new disk

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, a new disk took a root with a flipped bit from one member, although another had the right one. Once all disks
  are replaced in turn, an archive with a gap there can give no excerpt of an earlier block, and those late claims are lost.
- **Cause:** The files had no checksums. One vote against one went to the first, and a root that was there was never asked for again.
- **Fix:** Each root has a checksum, after the roots in the same file, where release 6 does not look. A root that fails it is not known: it is not sent,
  and its node fetches it at the next start. An unreadable sector now costs only its own roots. To check against the peaks instead would need
  every root since the tree began, and would not say which one is wrong.
- **Cost:** 256 KiB for each file of 2 MiB. The roots that release 6 has written still have only the vote.
- **Test:** `TestADamagedRootDoesNotSpreadToANewDisk`
