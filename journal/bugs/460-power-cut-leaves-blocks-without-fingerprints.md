# 460. A power cut can leave blocks without fingerprints for good

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test, a node started with blocks whose fingerprints were lost, and never noted them
  again. Once such a block is pruned, the node can neither confirm nor contradict it (bugs 272 and 364).
- **Cause:** Fingerprints are synced only with a checkpoint, while blocks reach the disk sooner. A start judged the
  blocks after the checkpoint again, but did not note them.
- **Fix:** It notes them too.
- **Cost:** A few small writes for each of up to 30 blocks at a start.
- **Test:** `TestAStartNotesAgainTheFingerprintsThatAPowerCutHasTaken`, which fails without the fix.
