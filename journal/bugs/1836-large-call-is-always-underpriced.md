# 1836. On an idle chain with small blocks, a large call is always `underpriced` at the suggested price

- **State:** open
- **Found by:** an independent check
- **How it showed:** With 30 million gas a block, a call of 8.05 million gas must pay 96 times the suggested price. The
  refusal names that price, but also says that a later slot may help, and none does.
- **Cause:** Below about 67 million gas a block, one transaction's unpaid gas can exceed the block's whole share. Neither the
  estimate nor the suggested price knows that.
- **Fix:** None has been tried. Letting a block's first such call exceed the share would change a rule of admission.
- **Test:** `TestALargeCallIsAdmittedAtTheSuggestedPriceOfAnIdleChainWithSmallBlocks`, which is expected to fail.
