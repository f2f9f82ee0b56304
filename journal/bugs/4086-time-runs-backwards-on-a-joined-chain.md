# 4086. Time runs backwards on a joined chain whose old blocks were ahead of the clock

- **State:** partly fixed
- **Kind:** wrong answer
- **Known issue:** A chain without EIP-4788 is imported even if `--timestamp` is left out. If its last block was ahead of the clock, its contracts then see time go back.
- **Found by:** an independent check
- **How it showed:** Block 1 was 80 s before the old chain's last, and a loan's contract reverted.
- **Cause:** The import did not know the old time.
- **Fix:** It reads that from the contract of EIP-4788, or from `--timestamp`. It waits up to 15 s for the clock, and otherwise says when to try
  again. The dump of a chain without that contract does not tell the time.
- **Cost:** A new flag.
- **Test:** `TestADumpTellsTheTimeOfItsLastBlock`, `TestNoChainJoinsBeforeTheTimeOfItsLastBlock`.
  `TestNoStateIsImportedWithoutTheTimeOfItsLastBlock` is expected to fail.
