# 4073. After one chain breaks a full block of promises, the stream of verdicts stands still for all chains

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 80,000 broken promises in one block, a healthy chain's verdicts came 20 s late, and two oracles spent over 40 s of CPU.
- **Cause:** Each page of about 520 verdicts read, decoded and copied all of the block's verdicts and movements. So did each beneficiary's statement, and each excerpt whose path passed the block.
- **Fix:** The store keeps the last eight large blocks of verdicts decoded, decodes each once however many ask, and no longer holds its lock meanwhile. A page copies nothing.
  Offsets on the disk would also bound a client that goes round more than eight such blocks, but need a new format. That client pays for its time by its turns.
- **Cost:** Up to about 25 MB of memory for each full block of broken promises that is kept.
- **Test:** `TestTheVerdictsOfALargeBlockAreDecodedOnceForAllItsPages`
