# 7. `eth_sendBundle` promises a later block than `blockNumber` or `maxTimestamp` allows

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A bundle that named a block past its cut-off got the next one. After a disk stall, a bundle was
  promised 2.5 s after its last block had sealed.
- **Cause:** The gateway turned the absolute block into a relative `maxBlocksAhead`, which the book counts from
  whichever block is open when it decides.
- **Fix:** A request carries `LastBlock`, and the book refuses a later block with `block_full`. A repeat still gets its
  promise.
- **Cost:** The wire version and the version of the book's rules rose.
- **Test:** `TestNoPromiseIsForABlockAfterTheLastAcceptableOne`, which fails without the fix. Both scripts of
  independent testers now pass.
