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
  surviving book has decided. A replica that had decided more, and took no part, stops and asks for an empty disk. Bug
  298 was a case that this missed. The gateways are asked too: each answer carries its basis, and a gateway repeats the
  latest to the sequencers. Every receipt passes through a gateway, so the lost log is noticed unless that gateway has
  restarted or is cut off as well. That case cannot be fixed. Take a survivor A that has restarted, and whose log ends
  with a request R; R's chain is down, settlement has no statement of it, the gateways have restarted, and the other
  disks are older copies. In one history, A committed R with the others, and signed it as promise 1. In another, A was
  deposed first, and the others signed something else as promise 1. A cannot have noted which: a disk can be copied
  between R's fsync and the signature. So every disk and every answer is the same in both, and only a client's receipt
  differs. If the record gets R, it has a promise that was never made in the second history. If it does not, a promise
  that a surviving disk holds goes unjudged in the first. The leader records R, because that error costs the operator a
  penalty, and the other would cost a user.
- **Cost:** An override takes up to 1 s longer while a chain is silent. If later promises are lost anyway, the receipts
  from the surviving log's last entries may have to be claimed too. A compromised gateway can make an override treat
  them so. New fields in three messages.
- **Test:** `TestAnOverrideMakesNoNewPromiseUnderALostNumber` and `TestAnOverrideRecordsNoPromiseThatWasNeverSigned`,
  which fail without the fix. The seed now passes. `TestTheBooksAgreeAfterAnOverrideIfOnlyOneHadDecidedTheLastEntry`
  checks that the replicas stay in step. `TestAnOverrideWithoutTheOnlyWitnessRecordsNoPromiseThatWasNeverSigned` fails
  without the gateways' report. `TestAnOverrideWithNoTraceOfTheLostLogRecordsNoPromiseThatWasNeverSigned` plays the
  second history, and is expected to fail. `TestAnOverrideRecordsASignedPromiseThatNoWitnessKnows` shows a signed
  promise that must be recorded without a witness.
- **Known issue:** If an override goes on from a restarted, outdated disk, and no chain or gateway that is up has seen a
  lost promise, that disk's last few requests can be recorded as promises that were never signed, under the numbers of
  lost ones. The operator may pay their penalties.
