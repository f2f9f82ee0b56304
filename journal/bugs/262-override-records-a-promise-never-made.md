# 262. An override can record a promise that was never made, under the number of a lost one

- **State:** partly fixed
- **Found by:** the simulation, in 1 of 8,000 fresh seeds
- **How it showed:** The only surviving disk was a deposed leader's. After the override, the record had a statement with
  the sequence number of a receipt that a client held, and with other contents. Nothing was signed twice.
- **Cause:** The survivor's log ended with requests that it had never decided. The new leader decides those before the
  override skips the lost numbers, and settlement records the result.
- **Fix:** While an override is pending, requests that are placed anew are refused, since nobody can have signed them in
  that form. Entries that the survivor may have decided are still decided as they stand. A survivor that has restarted
  holds the same bytes whether it signed them or was deposed first, and to leave them out of the record would drop the
  receipts that its disk does hold.
- **Cost:** none
- **Test:** `TestAnOverrideMakesNoNewPromiseUnderALostNumber`, which fails without the fix. The seed now passes.
  `TestAnOverrideRecordsNoPromiseThatWasNeverSigned` is expected to fail.
- **Known issue:** If an override goes on from the restarted disk of a deposed leader, its last few requests can be
  recorded as promises that were never signed, under the numbers of lost ones. The operator may pay their penalties, and
  holders of the lost receipts must claim theirs.
