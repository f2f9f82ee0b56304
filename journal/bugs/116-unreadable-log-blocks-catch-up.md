# 116. One unreadable spot in the leader's old log keeps a follower from catching up

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The follower was still suspect after 45 s, and nothing was logged. With changed bytes, the leader
  stopped instead.
- **Cause:** The leader took a failed read for a pruned entry, and read it again for ever.
- **Fix:** The leader logs the error, and from then on has followers that need the entry fetch a checkpoint. Settlement
  has the same code.
- **Cost:** none
- **Test:** `TestAFollowerThatNeedsAnUnreadableEntryIsSentMsgSnap`, which fails without the fix. The tester's script now
  passes, also with changed bytes.
