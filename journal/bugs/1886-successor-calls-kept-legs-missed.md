# 1886. A successor listed the kept legs of an old undone bundle as missed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One chain went back by over a look-back. `missedLegs` had the final legs on the others too.
- **Cause:** The inheritance reopened such promises, but left out their blocks, and a block that it lacks counts as missed.
- **Fix:** It takes each surviving block in which a reopened promise has a leg.
- **Cost:** `recover` reads the older record once more.
- **Test:** `TestAnOldBundleThatIsUndoneOnOneChainKeepsItsOtherLeg` failed before the fix.
