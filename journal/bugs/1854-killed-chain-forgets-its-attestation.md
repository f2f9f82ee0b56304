# 1854. A chain shows a final block before it has saved the attestation

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** All nodes were killed just after a chain had shown a final block. All but the chains went back with
  their anchors, and the members published another block 8, against G35.
- **Cause:** A chain wrote its attestation every 250 ms, and fsynced it only at a checkpoint. No fix caused it: release
  4 fails too.
- **Fix:** The goroutine that reads a member's connection fsyncs the attestation before the chain sees the status. A
  chain whose file is erased afterwards is a lost witness.
- **Cost:** One fsync at each chain for each settlement block, by which its status is later.
- **Test:** `TestAChainSavesItsAttestationBeforeItShowsAFinalBlock`. Its earlier form, which set the attestation on the
  event loop, failed before the fix.
