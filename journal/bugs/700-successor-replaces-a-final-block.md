# 700. A successor puts a part of a lost final block in its place, and calls the undone promises honored

- **State:** fixed
- **Found by:** an independent review, before any release had the fault
- **How it showed:** A chain's best disk was an old one, with some legs of a block that later became final. The successor
  had that block without the other legs, whose promises stayed `honored` and unpaid. If it was the last final block,
  the plan named no lost final block, and did not ask for `--lose-chain-blocks`.
- **Cause:** `keelhaul recover` sealed the open legs, and took the result for the final block because it had the same
  number. It did the same with a block that the old disk had sealed, if the final one was older than the look-back.
- **Fix:** Open legs take a final block's number only if they give its hash. If a chain ends before the look-back, it is
  checked against all of the surviving record.
  A block counts as final only if the record or a checkpoint has its hash, or that of a later one. The plan names the
  others, and their promises are judged again by position. If the record's end is lost or unproven, any chain may have
  had other final blocks, so the plan needs `--lose-chain-blocks`.
- **Cost:** Such a recovery reads the record and the chains once more. Most successors need both flags.
- **Test:** `TestASuccessorTakesNoOtherBlockInThePlaceOfAFinalOne`, `TestOpenLegsThatAddUpToAFinalBlockBringItBack`,
  `TestABlockThatALostEndOfTheRecordMayHaveReplacedNeedsConsent`,
  `TestPromisesInABlockThatCannotBeProvedFinalAreJudgedAgain`.
