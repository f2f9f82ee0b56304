# 262. An override can record a promise that was never made, under the number of a lost one

- **State:** partly fixed
- **Found by:** the simulation, in 1 of 8,000 fresh seeds
- **How it showed:** The only surviving disk was a deposed leader's. After the override, the record had a statement with
  the sequence number of a receipt that a client held, and with other contents. Nothing was signed twice.
- **Cause:** The survivor's log ended with requests that it had never decided. The new leader decides those before the
  override skips the lost numbers, and settlement records the result.
- **Fix:** While an override is pending, requests that are placed anew are refused, since nobody can have signed them in
  that form. A survivor that has restarted cannot tell whether it decided its last entries, so the new leader asks the
  chains and settlement. If one knows of a promise from a later entry, the leader refuses every request that no
  surviving book has decided. A replica that had decided more, and took no part, stops and asks for an empty disk.
  Bug 298 was a case that this missed.
  One case is left: no node that answers knows of the lost log's promises. The survivors then hold the same bytes and
  hear the same answers as if they had signed their last entries, and lost nothing. To leave those out of the record
  would drop real receipts in every override that is due to a dead chain, and those are the receipts that must be paid.
- **Cost:** An override takes up to 1 s longer while a chain is silent. If later promises are lost anyway, the receipts
  from the surviving log's last entries may have to be claimed too. A new field in a message.
- **Test:** `TestAnOverrideMakesNoNewPromiseUnderALostNumber` and `TestAnOverrideRecordsNoPromiseThatWasNeverSigned`,
  which fail without the fix. The seed now passes.
  `TestTheBooksAgreeAfterAnOverrideIfOnlyOneHadDecidedTheLastEntry` checks that the replicas stay in step.
  `TestAnOverrideWithoutTheOnlyWitnessRecordsNoPromiseThatWasNeverSigned` is expected to fail.
- **Known issue:** If an override goes on from a restarted, outdated disk, and no chain that is up has seen a lost
  promise, that disk's last few requests can be recorded as promises that were never signed, under the numbers of lost
  ones. The operator may pay their penalties.
