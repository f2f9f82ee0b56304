# 822. A removed chain's copies stay on the members' disks for ever

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Nothing read or pruned `copies/NAME` after `remove-chain`, so a member could hold the blocks of 256
  chains while 64 ran.
- **Cause:** Its keeper only stopped.
- **Fix:** A member erases the copy once its record says that the chain has left, or at its next start.
- **Cost:** A recovery to a record from before the removal finds the chain's blocks only on its own disk, or in a
  backup.
- **Test:** `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused`
