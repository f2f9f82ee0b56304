# 60. Twenty awaited ethers payments all succeed, and only eight are made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** ethers keeps the pending nonce for 250 ms, so equal payments in a row were the same transaction.
  Each call returned the hash.
- **Cause:** The gateway could not tell a new promise from a repeat, and gave both as a success. Wallets rely on
  Ethereum's "already known".
- **Fix:** The leader marks an outcome that repeats a promise. At `/chain/NAME` such a call, Sync included, fails with
  "already known" (the new reason `already_known`), which names the promise and does not advise signing again. A request
  that the gateway itself sent again is still a success, unless this gateway had seen the promise before the call, or
  another call with the transaction was ahead of it (`gateway/payments.go`). One case cannot be told apart: the first
  call went to another gateway, which has seen a newer promise than this one, and the answer to the second was lost in a
  failover. `keelhaul_promise` is unchanged.
- **Cost:** A wallet's retry gets an error where it got the hash. The wire version rose.
- **Test:** `TestAWalletGetsOneSuccessForOnePayment` and `TestTheGatewaysOwnResendIsOneSuccessToo`, which fail without
  the fix. The tester's script now passes.
