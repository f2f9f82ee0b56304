# 4776. A gateway that lies about prices can charge 10,000 base fees

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** By reading. A call without `maxGasPrice` paid whatever was suggested or demanded, up to 1,000 gwei.
- **Cause:** The default was twenty times the most that an honest network suggests.
- **Fix:** It is 100 gwei, so a plain transfer costs at most 0.0021 ether. Since bug 4770, only the gateway itself can lie. A replacement still outbids an original of up to 1,000 gwei.
- **Weighed:** A multiple of the base fee would bound nothing, since the gateway states that too. No default can be below the honest suggestion of 50 gwei.
- **Cost:** In congestion beyond 100 gwei, or on a chain with such a base fee, a call needs its `maxGasPrice`.
- **Test:** The case "no gateway gets over 100 gwei unasked" in `client/fees_test.go` and `sdk/test/fees.test.ts`.
