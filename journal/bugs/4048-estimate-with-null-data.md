# 4048. An estimate with `"data": null` or `"input": null` runs at `latest`, and not at `pending`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A payment to a new contract was estimated at 21,000 gas, and ran out of gas.
- **Cause:** The gateway could not decode the null, and relayed what it could not decode unchanged.
- **Fix:** It takes null for absent. A call that it cannot decode still goes to the chain at `pending`, if that is its block.
- **Cost:** None.
- **Test:** `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`.
