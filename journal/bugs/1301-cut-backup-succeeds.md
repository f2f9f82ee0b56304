# 1301. A backup whose link dropped reported success without an EVM chain's blocks

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `backup` exited with 0 after 8 of 14 MB, and the restored chain stayed at block 0 for good.
- **Cause:** Failed transfers were dropped, and the check executed only the blocks after the checkpoint.
- **Fix:** A failed transfer fails the attempt, of which there are three. The result is opened by the code of `recover`,
  which takes an EVM chain only as far as it has every block from 1 on.
- **Cost:** A backup reads its blocks once more.
- **Test:** `TestABackupFailsIfItsLinkDropsWhileBlocksAreCopied`, `TestABackupIsCheckedAsARecoveryWouldUseIt`,
  `TestAnEVMChainIsSalvagedOnlyAsFarAsItsEngineCanBeRebuilt`
