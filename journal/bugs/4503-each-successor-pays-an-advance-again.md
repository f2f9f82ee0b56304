# 4503. Each successor paid another surety's worth of a forged advance

- **State:** fixed
- **Found by:** an independent check of the fix of bug 1555, by reading
- **How it showed:** The escrow pays release 5's advances up to their chain's surety. A successor that began under release 7 did so again.
- **Cause:** Nothing remembered what had been paid.
- **Fix:** `transit.Chain.Borne` does, and successors inherit it. It is stored only where an advance was paid.
- **Test:** `TestTheOperatorPaysAnAdvanceUpToItsChainsSurety`
