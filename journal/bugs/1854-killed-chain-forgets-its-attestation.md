# 1854. A chain shows a final block before it has saved the attestation

- **State:** open
- **Found by:** an independent check
- **How it showed:** All nodes were killed just after a chain had shown a final block. All but the chains went back with their
  anchors, and the members published another block 8, against G35. A kill 0.6 s later forked nothing.
- **Cause:** A chain writes its attestation every 250 ms, and fsyncs it only at a checkpoint. Members accept an answer with an old
  attestation, or none. No fix caused it: release 4 fails too.
- **Fix:** None was tried. The attestation could be made durable before a block is shown as final.
- **Test:** `TestAChainSavesItsAttestationBeforeItShowsAFinalBlock`, which is expected to fail.
