# 463. `archive` and `replay` take a slow member for one that is down

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test, a running member answered after 1.2 s. `archive` then added the blocks of a lost
  history, and exited 0.
- **Cause:** Each question to a node had 1 s. A member may take 3 s just to prove that it has no such block.
- **Fix:** Each has 10 s. The members are asked at once whether they run. A node that is silent for longer still counts
  as down, which is part of bug 103.
- **Cost:** While a node is paused or cut off, both commands take 10 to 20 s longer.
- **Test:** `TestAnArchiveIsNotUpToDateWithADiskThatTheNetworkHasLeftBehind`, which fails without the fix.
