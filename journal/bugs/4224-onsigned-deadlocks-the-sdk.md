# 4224. An `onSigned` that calls the SDK hangs the whole client, from 48 accounts on

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** 48 accounts sent at once, and their `onSigned` awaited `getFates`. No call ended.
- **Cause:** A batch kept its turn while the caller's code ran, and that code needed one of the same turns.
- **Fix:** A batch lends its turn once `onSigned` has taken 10 ms, or the signer 2 s.
- **Cost:** None.
- **Test:** `sdk/test/batches.test.ts`.
