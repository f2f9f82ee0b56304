# 4077. A flipped bit at an engine fails reads for good, and no status says so

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** About 90 receipts gave "method handler crashed" for good, and the node was ready.
- **Cause:** Pebble panics at a bad checksum, and the library's servers recover from that.
- **Fix:** Such a panic counts as a failed read, as in 4001. One in Pebble's own goroutines ends the process, and the next start finds its note. The
  library's append-only files have no checksums, so each item from those is checked against its block's hash. The node's status has `diskDamaged` and
  a `problem` until the engine is restarted. The bit of the first case lies in the engine's index of transactions, which those reads no longer use, so
  they now succeed without meeting it.
- **Cost:** A read of a block that is over 90,000 blocks old also computes its roots. Damage is found only when something reads it.
- **Test:** `TestEachDamagedSectorOfAnEngineGivesARightAnswerOrAnErrorAndIsRepaired`.
