# 4775. `replace` without calls signs a missed leg for another beneficiary and a lower penalty

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The second leg of a bundle with a `penalty` and a `beneficiary` missed. The same client renewed it with half the penalty, for the sender.
- **Cause:** A client remembered the terms only of bundles that had failed, and only under the whole bundle's ID. It took the promise's beneficiary only with the first leg.
- **Fix:** It remembers the beneficiary and the penalties of its last 65,536 bound requests that name any, by the bundle's hash, which each leg has.
  Otherwise it takes the promise's beneficiary, whichever legs are given.
- **Not changed:** Another process must name the penalty again, as the guide says. A promise does not tell whether its penalty was asked for, or only bought
  by the fees. To demand it would raise the fees of those who never asked, beyond their `maxGasPrice`.
- **Cost:** That memory. The missed leg of a swap keeps the counterparty as its beneficiary, if that was the promise's.
- **Test:** `TestARenewalOfOneMissedLegKeepsItsBeneficiaryAndDemandsNoPenalty`, and one in `sdk/test/unknown.test.ts`.
- **Later:** Only a whole bundle keeps its penalty: see [4786](4786-a-renewal-pays-past-its-limit.md).
