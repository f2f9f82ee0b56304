# 120. With a small `log_mib`, a follower fetches checkpoint after checkpoint

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** It installed 14 to 26 checkpoints in 40 s, and never became trusted.
- **Cause:** The leader pruned the entries that follow a checkpoint before the follower had installed it.
- **Fix:** While a live follower needs a checkpoint or old entries, the leader keeps twice `log_mib`, and at least 128
  MiB.
- **Cost:** That much more disk on the leader, while a follower catches up.
- **Test:** `TestALeaderKeepsMoreOfItsLogUntilAFollowerThatFetchesHasCaughtUp`, which fails without the fix. The
  tester's script now passes.
