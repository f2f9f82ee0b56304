# 1881. A third recovery revived blocks that the first had undone

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** A mislaid disk of the first network gave a chain its abandoned blocks, whose promises had been paid as
  broken.
- **Cause:** Every predecessor's disk counted up to the head of the latest succession.
- **Fix:** The genesis keeps where each earlier network's chains ended, and a disk counts up to the lowest end since its own
  network.
- **Cost:** The field `ends` in a second successor's genesis. One that release 4 wrote lacks it, so leave the first
  network's disks out there.
- **Test:** `TestAThirdRecoveryRevivesNoBlockThatTheFirstHasUndone` fails without the fix.
