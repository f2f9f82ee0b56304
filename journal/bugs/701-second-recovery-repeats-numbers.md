# 701. A second recovery gives the sequence numbers and the eras of a lost settlement group again

- **State:** partly fixed
- **Found by:** the simulation, before any release had the fault
- **How it showed:** A new group jumped by 2^40, gave receipts, and lost its disks. Its successor began 2^22 *below* those
  receipts. A second new group was planned with exactly the first one's numbers, for which the bond can be slashed.
- **Cause:** Both recoveries added the same margins to what the disks showed, and no surviving disk showed the first jump.
- **Fix:** A group's number, which `network.toml` keeps, lies above the sequence number to which the group jumps. The next
  recovery jumps from there, and its era rises with its sequence number.
- **Cost:** After a recovery that jumps, epochs have 16 digits. A recovery that is given an older `network.toml` as well as
  older disks still cannot know of the group.
- **Test:** `TestARecoveryJumpsBeyondEarlierOnesOfWhichOnlyTheConfigurationIsLeft`.
- **Known issue:** A recovery from an older `network.toml` and older disks can give a lost group's numbers again.
