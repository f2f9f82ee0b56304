# 1364. A contract's `pending` nonce was always 0

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A factory had the nonce 2 at `latest`, and 0 at `pending`.
- **Cause:** The book counts only legs.
- **Fix:** For the filler, and for an address that has sent no leg, the answer is geth's.
- **Cost:** The pending nonce of a new account needs the chain's geth.
- **Test:** `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`
