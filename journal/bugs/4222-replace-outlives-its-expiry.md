# 4222. The SDK's `replace` counts `expiresInMs` from after its first network call

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** While the gateways stood still for 5 s, a replacement with a limit of 1.5 s was signed to expire after 6.6 s,
  and landed.
- **Cause:** It read the clock, and copied its arguments, only after it had fetched the network.
- **Fix:** It does both first. Its signal and its minute now also end a step that is under way.
- **Cost:** None.
- **Test:** `sdk/test/batches.test.ts`.
