# 215. Posts that followers relay fill the links between members, and settlement stops

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a day's backlog and 20 Mbit/s between the members, settlement made no more blocks.
- **Cause:** The fix of bug 65. A post that was not accepted within 400 ms went to every member, and each follower
  passed it on over the link that Raft uses. That slowed the commits, so more posts were repeated.
- **Fix:** A chain posts to one member. That is a follower only while the leader is silent and that follower passes on
  its statuses. Those share the link with the relayed posts, so the posts stop when they hold it up.
  An entry of empty blocks can still take megabytes, so on such links the lead changes a few times during a catch-up.
- **Cost:** A chain that is cut off from the leader posts through a follower one exchange of statuses later than before.
- **Test:** `TestAChainPostsThroughNoFollowerThatPassesOnNoStatus`, which fails without the fix. The tester's script now
  passes, and that of bug 65 still does.
