# 2760. A lost attempt hides a proxy's refusal in the SDK's error

- **State:** fixed
- **Found by:** `TestEverythingWorksBehindProxies`, on a host with a load of 250
- **How it showed:** A proxy answered 401 for ten seconds, and the SDK's error said that the node "does not answer".
- **Cause:** The error named only the last attempt. That one had got no answer, probably because it timed out on that host.
- **Fix:** An attempt without an answer leaves an earlier HTTP status as the cause.
- **Test:** "a proxy's refusal is named even if the last attempt gets no answer", in `sdk/test/endpoint-pool.test.ts`.
