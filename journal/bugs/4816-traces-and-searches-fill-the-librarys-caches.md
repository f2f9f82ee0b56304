# 4816. Traces and searches of logs fill the library's caches with whole blocks

- **State:** fixed
- **Found by:** a check of each read's worst input at the engine
- **How it showed:** By reading, full blocks would take gigabytes. With only 76 MB in 134 blocks, a trace at each block grew the engine by 144 MB, and by 8 MB after the fix. A search grew it by
  230 MB either way, which at that size its garbage hides.
- **Cause:** As in [4060](4060-reading-receipts-stops-a-busy-chain.md): the library keeps the last 256 blocks and 256 bodies that were read, whatever their size. A trace of a transaction also recovered all earlier
  senders on every core, even after its client had left.
- **Fix:** A traced call reads only a header, and a traced transaction the engine's own cache of 256 MiB. A search keeps 8 bodies. One goroutine recovers senders, until the client leaves.
- **Cost:** A search that returns to an older block reads its body again.
- **Test:** `TestNoTraceOrSearchLeavesABlockInTheLibrarysCaches`
- **Also tried:** 19 calls, estimates, access lists, proofs, simulations and traces that loop, copy, log or return as much as 50 million gas allows. None took over 2.01 s, and the
  engine did no work for any afterwards. Its peak was 916 MB, of which 768 are its allowance for garbage.
