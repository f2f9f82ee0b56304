# 4311. A successor takes whichever copy of an engine it meets first

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With an old snapshot among the remains, 12 of 17 receipts were gone, and the plan named no loss.
- **Cause:** The fix of bug 4007 took the first directory with the chain's genesis.
- **Fix:** The node's directory beside an engine's tells its age, and the newest counts. One that ends before the chain's first block, or has no
  database, does not. If none is current and one cannot be dated, the plan asks for `--without`. If the only one cannot be dated, the plan names what
  is lost if it is old.
- **Cost:** None.
- **Test:** `TestASuccessorTakesTheNewestCopyOfAnEngineOrAsks`.
