# 4086. Time runs backwards on a joined chain whose old blocks were ahead of the clock

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Block 1 was 80 s before the old chain's last, and a loan's contract reverted.
- **Cause:** The import did not know the old time.
- **Fix:** It reads that from the contract of EIP-4788, and refuses a dump without that contract unless `--timestamp` tells it, or no code in it has the instruction `TIMESTAMP`. It waits up to 15 s for the clock, and otherwise says when
  to try again.
- **Cost:** A new flag, which the import of such a chain needs.
- **Test:** `TestADumpTellsTheTimeOfItsLastBlock`, `TestNoChainJoinsBeforeTheTimeOfItsLastBlock`, `TestNoStateIsImportedWithoutTheTimeOfItsLastBlock`
