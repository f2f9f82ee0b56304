# 1302. A new member counted as caught up without its copy of an added chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After all members had moved, the chain lost its disk, and two thirds of its final transactions read as
  null.
- **Cause:** Readiness asked only about the chains that the member knew at its start, which on an empty disk are the
  founding ones.
- **Fix:** A member compares each copy with the record's present chains and their final blocks, and lists the result in
  `/status`. `monitor.CheckFit` reads that for every addition and removal, and `status` uses the same code.
- **Test:** `TestANodeIsRemovedOnlyIfTheRestHoldsEveryFinalBlock`
