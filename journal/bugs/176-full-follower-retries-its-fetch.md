# 176. A follower with no room for a checkpoint fetches it again and again

- **State:** fixed
- **Found by:** an independent tester, by reading the code
- **How it showed:** It was not seen on a running network. The follower would keep its source busy with transfers that
  cannot succeed, and tell nobody to free the disk.
- **Cause:** Every failed fetch was tried again, whatever its error.
- **Fix:** A fetch that fails for lack of space stops the node, as a failed write to the log does.
- **Cost:** none
- **Test:** `TestAFollowerWithNoRoomForACheckpointStops`, which fails without the fix.
