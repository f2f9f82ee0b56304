# 5204. A node that becomes an archive serves older history that only its engine has

- **State:** open
- **Kind:** missed answer
- **Known issue:** A node that had pruned before it became an archive also serves the older receipts and states that its engine still had. Those are `pruned` again once the engine's directory is emptied (G56). All from the node's own first block on comes back.
- **Found by:** an independent check of the fix of [bug 5030](5030-an-upgraded-archive-has-no-first-state.md)
- **How it showed:** Such a standby said that it began at block 0. After its engine was emptied it began at block 34, and `status` was green.
- **Cause:** The first state that an archive keeps is no older than its node's blocks, but it serves all that its engine has.
- **Why it is open:** No fix was tried. The node would have to take the older blocks back from its engine. To refuse those reads would turn right answers into refusals, also for an archive whose node has lost its disk.
- **Test:** `TestAnArchiveWithoutItsFirstStateTakesThatFromItsEngine` ends with a check that is expected to fail.
