# 434. After settlement's newer disks are put back, a chain posts no block, and kept promises are paid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The members went back to a backup, the chains were restarted, and then the newer disks were put
  back. No chain posted again, and 264 of 515 promises were judged broken although their chains had kept them.
- **Cause:** The restored settlement had made more of the chains' blocks final than the newer disks held. A chain took
  every status that lacked its final block, or its last height, for a stale one.
- **Fix:** After such a status a chain asks for a proof of the record's end, as a sequencer does (bug 378). If a proven
  status still lacks something, the chain forgets the height, and posts the missing final blocks again (bug 422).
- **Cost:** The chain is not ready until settlement has those blocks. If settlement goes back to a backup after which
  nothing was promised, the network now serves again by itself, once the record has reached its old height. Claims and
  `collateral` commands since that backup are lost all the same, and only the sequencers' logs then tell of it.
- **Test:** `TestARunningChainStartsOverOnceSettlementIsProvedToHaveGoneBack`, which fails without the fix. The tester's
  script passes.
