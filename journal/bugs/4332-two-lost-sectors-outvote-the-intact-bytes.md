# 4332. Two members' lost sectors outvote the third's intact bytes

- **State:** fixed
- **Found by:** an independent check of the fix of bug 442
- **How it showed:** One block of the record lost a sector on each member, and two of the three overlapped. Every byte survived somewhere, but
  settlement stayed down.
- **Cause:** Lost sectors read as zeros, so two of them were a majority.
- **Fix:** If the plain vote fails its checksum, there is a second in which zeros abstain. To doubt every byte on which the copies differ
  would have made more disputes than can be tried.
- **Test:** `TestLostSectorsThatOverlapDoNotOutvoteAnIntactCopy`
