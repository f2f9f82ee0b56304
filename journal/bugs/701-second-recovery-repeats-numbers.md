# 701. A second recovery gives the sequence numbers and the eras of a lost settlement group again

- **State:** limit
- **Found by:** the simulation, before any release had the fault
- **How it showed:** A new group jumped by 2^40, gave receipts, and lost its disks. Its successor began 2^22 *below* those
  receipts. A second new group was planned with exactly the first one's numbers, for which the bond can be slashed.
- **Cause:** Both recoveries added the same margins to what the disks showed, and no surviving disk showed the first jump.
- **Fix:** A group's number, which `network.toml` keeps, lies above the sequence number to which the group jumps. The next
  recovery jumps from there, and its era rises with its sequence number.
  A recovery that has not even that file differs from the earlier one only in its time. So the jump goes to a number
  that rises by 2^31, and an era that rises by 2, for each second of the network's age. A clock that is behind what has
  survived is ignored, and the margins count. A random jump was rejected: half of the time the later group would lie
  below the earlier one, and a surviving witness of that would keep it down.
  No clock is needed any more. The later group's anchors bear its stamp, so an older configuration gets a successor with a
  random genesis. With `--end`, the age is at least that of the record's last block. This was also reported as 1581.
  Each recovery also adds a random offset: within its second's numbers, or within 2^40 if the clock is behind.
- **Cost:** After a recovery that jumps, epochs have 16 digits. If the network is over 48 days old, sequence numbers then
  exceed 2^53, so the gauges that show them are rounded, to 8 after a year.
- **Test:** `TestARecoveryJumpsBeyondEarlierOnesOfWhichOnlyTheConfigurationIsLeft`,
  `TestRecoveriesThatKnowNothingOfEachOtherGiveOtherNumbersAndEras`, `TestARecoveryWithoutATraceOfAnEarlierOneRepeatsNoNumber`,
  `TestTwoRecoveriesAtOneReadingOfTheClockGiveOtherNumbers`.
- **Limit:** Run `recover` twice on the same disks, anchors and configuration, at the same reading of the clock. Nothing tells the
  second run that it is not the first, which must go on under the same genesis. So both draw from one range, and their numbers meet
  by chance: about once in 7 if each gave receipts for an hour at full load, or once in 4,000 if the clock was behind. That is a rollback of
  every disk and every anchor, as in bug 418.
- **Checked again:** A review proposed a random offset within the second's numbers. That is the offset above, and the chances are given with it. A wider range
  would lower them, but no finite one ends them, and it would put some later recoveries below earlier ones. If the second run reads the first one's `seen.json`,
  it makes a successor instead ([bug 4735](4735-nothing-outside-the-snapshots-is-a-witness.md)).
