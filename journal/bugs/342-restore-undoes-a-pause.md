# 342. Sequencers that are restored from a backup undo a confirmed pause

- **State:** partly fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Quay was paused, and all sequencers went back to a backup from just before. They served at once,
  and made promises on Quay.
- **Cause:** Only promises and some refusals left a trace outside the sequencers' disks, so the backup looked complete.
- **Fix:** A pause or resume moves the basis that pings give the chains (bug 287), so such a backup serves only after an
  override. The override says that it undoes lost pauses. What is left is an order of which no disk has a trace: no
  chain hears from the sequencers between the order and the restore, or every chain goes back with them. Every node's
  disk is then the same as if the order had never been given. To confirm a pause only once a chain has stored it would
  leave the chains that go back too, and would fail when all chains are down, which is when a pause is most needed.
- **Cost:** Such a backup needs an override, even if no promise has followed it.
- **Test:** `TestABackupFromBeforeAPauseDoesNotServe`, which fails without the fix.
  `TestABackupDoesNotUndoAPauseThatNoWitnessHasHeardOf` is expected to fail.
- **Known issue:** If all sequencers go back to a backup from before an `admin pause` or `resume`, and no chain has
  heard from them since that order, it is undone without a warning. Check `keelhaul status` after a restore.
