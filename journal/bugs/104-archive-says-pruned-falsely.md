# 104. `keelhaul archive` says that blocks were pruned, though two members hold them

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After one member had got a new disk, the command advised giving up the archive.
- **Cause:** `archive` and `replay` used only the copy that reached furthest, however late it started.
- **Fix:** Both use the copies of all members, from the one that starts earliest. Blocks are called pruned only if every
  copy could be read and none has them.
- **Cost:** All copies are open at once.
- **Test:** `TestArchiveAndReplayUseEveryMembersBlocks`, which fails without the fix. The tester's script now passes,
  though it seldom showed the bug on several cores.
