# 700. A successor puts a part of a lost final block in its place, and calls the undone promises honored

- **State:** partly fixed
- **Found by:** an independent review, before any release had the fault
- **How it showed:** A chain's best disk was an old one, with some legs of a block that later became final. The successor
  had that block without the other legs, whose promises stayed `honored` and unpaid. If it was the last final block,
  the plan named no lost final block, and did not ask for `--lose-chain-blocks`.
- **Cause:** `keelhaul recover` sealed the open legs, and took the result for the final block because it had the same
  number. It did the same with a block that the old disk had sealed, if the final one was older than the look-back.
- **Fix:** Open legs take a final block's number only if they give its hash. If a chain ends before the look-back, it is
  checked against all of the surviving record.
- **Cost:** Such a recovery reads the record and the chains once more. A sealed block still cannot be checked if the
  settlement block that made its number final is on no disk.
- **Test:** `TestASuccessorTakesNoOtherBlockInThePlaceOfAFinalOne`, `TestOpenLegsThatAddUpToAFinalBlockBringItBack`.
- **Known issue:** If both a final chain block and the settlement block that made it final are on no disk, a
  successor may take an old disk's other block of that number.
