# 4592. Retries multiply the load while every gateway is unavailable

- **State:** fixed
- **Found by:** the model of a crowd, made for bug 4106
- **How it showed:** If three gateways answered `unavailable` at once, each call made 300 attempts in its 10 s, in both clients.
- **Cause:** The pause after each round was 100 ms, always and for everybody.
- **Fix:** It grows by a quarter with each round, up to 1 s, and varies by a quarter. A call makes about 60 attempts.
- **Cost:** After an outage of t, a call that has waited through it comes back up to about t/4 later, and at most 1.25 s.
- **Test:** `TestACrowdDoesNotAmplifyAFloodOrAnOutage`, and the same in the SDK.
