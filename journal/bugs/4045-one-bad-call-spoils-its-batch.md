# 4045. One wrong call makes the valid payments of its batch run out of gas

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Beside a call with a wrong address, or 250 heavy ones, a payment to a contract was signed with 21,000 gas,
  and a valid call was refused.
- **Cause:** One question estimated a whole batch. After any error of it, each call with data failed, and each payment got the gas
  of a plain transfer.
- **Fix:** A wrong address, value or gas is refused before the batch. After a question for several requests has failed, both
  clients ask for one, and then for at most half as many. A payment without an estimate gets 84,000 gas, and one that replaces a
  transaction is estimated too.
- **Cost:** While a chain gives no estimates, a batch fails after about 16 s in place of 10, and a payment waits 1 s in Go in
  place of 0.5. Its sender's balance must cover the spare gas.
- **Test:** `TestAQuestionThatFailsAsAWholeSpoilsNoRequest`, `TestAPaymentThatReplacesAnotherIsEstimated`, and
  `sdk/test/batches.test.ts`.
