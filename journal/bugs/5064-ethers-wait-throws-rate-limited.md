# 5064. At its rate limit, ethers' `wait` throws `rate_limited` for a payment that is made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In a mixed load at its address's limit, 12 of 174 waits threw, and their payments had landed.
- **Cause:** `wait` begins with `eth_getTransactionCount` for `latest`, and passes its error on. That read outlasted an outage, but did not wait for the rate.
- **Fix:** It is a poll like the look-ups. The `pending` nonce, which comes before a send and asks the leader, is still refused at once.
- **Cost:** Beyond the rate, that read waits, and it counts toward the rate for polls.
- **Test:** `TestTheNonceWithWhichAWaitBeginsIsNotRefusedForTheRate`, which fails without the fix.
