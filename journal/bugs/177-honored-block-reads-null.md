# 177. A block whose promises are already honored reads as null at its chain

- **State:** fixed
- **Found by:** a run of the tester's script for bug 101
- **How it showed:** On a busy machine, `eth_getBlockByNumber` gave no block just after an oracle had said `honored`.
- **Cause:** A chain shows a block once a settlement status says that settlement holds it. It asks every 100 ms, so an
  oracle can be quicker.
- **Fix:** A read of a block that is sealed and not shown yet, or of a transaction in it, waits up to 1 s for the block
  to be shown. See also bug 425.
- **Cost:** While a chain is cut off from settlement, such a read takes 1 s.
- **Test:** `TestABlockIsNotDeniedJustBeforeTheChainHearsThatSettlementHasIt`, which fails without the fix.
