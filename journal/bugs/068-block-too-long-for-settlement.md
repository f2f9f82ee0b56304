# 68. With a gas limit above 22 billion, the book promises a block that settlement can never accept

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A block of over 2^20 positions never became final. All its promises were paid, and the chain
  stopped.
- **Cause:** Only settlement knew the limit on positions.
- **Fix:** The limit is `genesis.MaxPositions`. The book counts positions beside gas and bytes, and goes on to the next
  block. A chain takes no leg beyond it.
- **Cost:** The book's rules have a new version.
- **Test:** `TestABlockGetsNoMorePositionsThanSettlementAccepts`, which fails without the fix. The tester's script
  insisted that all its transfers fit in one block. It was adapted to let the book refuse or move the surplus, and to
  fail if any promise breaks, and then passes.
