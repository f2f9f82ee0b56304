# 310. `admin hand-over` to a follower whose disk has just stalled stops all promising for over 3 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** No receipt came for 3.2 s, and the hand-over then failed.
- **Cause:** The fix of bug 297 renewed the hand-over for 3 s, and the last renewal ran on after that.
- **Fix:** It is renewed for 2.3 s, and not at all once the leader is told to stop.
- **Cost:** Such a hand-over still holds requests up, for 2.3 to 2.8 s in the tester's script.
- **Test:** `TestAPatientHandOverWaitsForASlowDiskButNotForEver`, which now allows less than 3 s, and then fails without
  the fix. The tester's script now passes.
