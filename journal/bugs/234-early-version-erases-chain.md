# 234. An early version erases the disk of a chain that was stopped during a rebuild

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** It was not run. The version before the rebuild record erases every chain's disk that it cannot
  replay, and such a record follows the checkpoint until its rebuild has ended.
- **Cause:** Only the directories of members and oracles were closed to early versions.
- **Fix:** A chain's directory is closed to them in the same way, by the name of the owner's file.
- **Cost:** Those versions refuse a chain's directory that this one has used.
- **Test:** `TestAChainsDiskIsClosedToEarlyVersions`, which fails without the fix.
