# 262. An override can record a promise that was never made, under the number of a lost one

- **State:** fixed
- **Found by:** the simulation, in 1 of 8,000 fresh seeds
- **How it showed:** The only surviving disk was a deposed leader's. After the override, the record had a statement with
  the sequence number of a receipt that a client held, and with other contents. Nothing was signed twice.
- **Cause:** The survivor's log ended with requests that it had never decided. The new leader decides those before the
  override skips the lost numbers, and settlement records the result.
- **Fix:** An [override](../eras.md) starts an empty log, and decides no entry of the old one. An old disk hands over
  only the statements that its own log proves to be decided. Earlier fixes asked the chains, settlement and the gateways
  whether the lost log had gone further. That could not be complete: a restarted survivor's disk, and every answer, can
  be the same whether its last request was signed or replaced. Only the client's receipt differs, so the receipt now
  decides.
- **Cost:** The last receipts before an override may need a claim, which gives back a small part of bug 174.
- **Test:** `TestAnOverrideWithNoTraceOfTheLostLogRecordsNoPromiseThatWasNeverSigned`,
  `TestAnOverrideRecordsThePromisesThatTheSurvivingDisksProve` and
  `TestAClaimOfTheLastReceiptBeforeAnOverrideIsJudgedAndPaidRightly`.
