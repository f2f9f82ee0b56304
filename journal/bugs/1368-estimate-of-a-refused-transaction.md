# 1368. An EVM chain estimated a transaction that it would refuse

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An estimate with an `authorizationList` gave 46,382 gas.
- **Cause:** geth answered alone.
- **Fix:** Both kinds of chain make the same checks, and an EVM chain repeats them with geth's gas.
- **Cost:** none
- **Test:** `TestAnEVMChainEstimatesNothingThatItWouldRefuse`
