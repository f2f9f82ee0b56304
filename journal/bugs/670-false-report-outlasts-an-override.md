# 670. A chain's false report of a far number or term outlasts an override

- **State:** fixed
- **Found by:** an independent check, which restored the test of bug 316
- **How it showed:** In the simulation, a chain was told of the sequence number 2^40, or of a basis in the term 2^40. An
  override brought service back. After the next restart of all sequencers, they stayed down again.
- **Cause:** An override used to jump beyond every report that was believed. Settlement now chooses its number and era,
  and hears no chain's report. So a report beyond the jump still looks like a lost promise.
- **Fix:** A report beyond the issued era, or 2^22 or more beyond settlement, cannot be true unless settlement has gone
  back. A network's first log still stays down for it. After an override it is ignored. A false number that lies within
  2^22 beyond the override's jump could be true, and needs one more override; that is bug 36.
- **Cost:** none
- **Test:** `TestAnOverrideEndsAChainsFalseReport`, which fails without the fix.
