# 1836. On an idle chain with small blocks, a large call is always `underpriced` at the suggested price

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 30 million gas a block, a call of 8.05 million gas must pay 96 times the suggested price. The
  refusal names that price, but also says that a later slot may help, and none does.
- **Cause:** Below about 67 million gas a block, one transaction's unpaid gas can exceed the block's whole share. Neither the
  estimate nor the suggested price knows that.
- **Fix:** A call may exceed the share if it has the only unpaid gas that is not final. So an idle chain takes it at the
  suggested price, and nobody gets that much of every block cheaply. The rule starts at `finish-upgrade`.
- **Test:** `TestALargeCallIsAdmittedAtTheSuggestedPriceOfAnIdleChainWithSmallBlocks`, which failed before the fix.
- **Cost:** On a chain with small blocks, one cheap call can reserve up to 2^24 gas of about every second block.
