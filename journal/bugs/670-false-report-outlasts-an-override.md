# 670. A chain's false report of a far number or term outlasts an override

- **State:** open
- **Found by:** an independent check, which restored the test of bug 316
- **How it showed:** In the simulation, a chain was told of the sequence number 2^40, or of a basis in the term 2^40. An
  override brought service back. After the next restart of all sequencers, they stayed down again.
- **Cause:** An override used to jump beyond every report that was believed. Settlement now chooses its number and era,
  and hears no chain's report. So a report beyond the jump still looks like a lost promise.
- **Fix:** None yet. A report beyond the issued era, or over 2^22 beyond settlement, cannot be true, and could be
  ignored. But an honest chain gives such a report after all members and their anchors have gone back, and it then keeps
  numbers from being signed twice. Only a faulty chain or sequencer can cause this bug, and bug 36 lets a faulty chain
  do as much by staying silent.
- **Cost:** none
- **Test:** `TestAnOverrideEndsAChainsFalseReportThatLiesBeyondItsJump` is expected to fail.
- **Known issue:** While a chain reports a false number or term that lies far ahead, every restart of most sequencers
  needs another override.
