# 1530. A simulated successor once called a promise honored whose leg had not landed

- **State:** partly fixed
- **Found by:** the simulation
- **Kind:** slow or stopped
- **Known issue:** A simulated successor once called a promise honored whose leg had not landed, for no known cause. If that
  happens again, `recover` stops and makes no successor (G1).
- **No test:** It was seen once, and never replayed.
- **How it showed:** One seed of disasters failed, and did not replay. Four other seeds failed without a diagnosis.
- **Cause:** Not known. Bug 700 had this symptom, and was fixed later.
- **Fix:** The cause was never found, and the seed never replayed. So `recover` now compares each promise that the inheritance
  calls honored with the chains' own blocks, and writes nothing if a leg is missing. Neither 10,200 random recoveries nor 120
  seeds of disasters have set that off.
- **Cost:** A recovery reads the look-back once more.
- **Test:** `TestAnInheritanceThatHonorsAnUndoneLegIsRefused`
