# 60. Twenty awaited ethers payments all succeed, and only eight are made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** ethers keeps the pending nonce for 250 ms, so equal payments in a row were the same transaction.
  Each call returned the hash.
- **Cause:** The gateway could not tell a new promise from a repeat, and gave both as a success. Wallets rely on
  Ethereum's "already known".
- **Fix:** The leader marks an outcome whose promise another request has won. At `/chain/NAME` such a call, Sync
  included, fails with "already known" (the new reason `already_known`), which names the promise and does not advise
  signing again. A gateway numbers its requests, and the book remembers which numbers it admitted, so the gateway's own
  resend after a failover is still a success. `keelhaul_promise` is unchanged.
- **Cost:** A wallet's retry gets an error where it got the hash. So may a first call whose answer was lost when all
  sequencers restarted. The wire version rose.
- **Test:** `TestAWalletGetsOneSuccessForOnePayment` and `TestOnlyOneOfTwoRequestsWinsAPromiseEvenIfBothAreSentAgain`,
  which fail without the fix. The tester's script now passes.
