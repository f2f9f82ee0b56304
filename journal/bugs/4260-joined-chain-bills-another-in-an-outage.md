# 4260. In an outage, a joined chain's misses are repaid by another joined chain's surety

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In a cut, a team bought bundles with a leg on another joined chain first, and dropped its own leg. The other team's
  surety repaid all.
- **Cause:** The outage excused the miss, and the chains with their own ether then repaid in the order of the legs, which the buyer chooses.
- **Fix:** From release 7 on, those whose legs have missed come first. Until then a joined chain closes in an outage, as other chains with a
  surety do.
- **Cost:** That closure, until `finish-upgrade`.
- **Test:** `TestAJoinedChainBearsItsOwnMissInAnOutageBeforeAnotherDoes`.
