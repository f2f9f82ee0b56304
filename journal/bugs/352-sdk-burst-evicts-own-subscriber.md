# 352. A burst of the SDK makes a gateway close a subscription of the same address

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 150 accounts paid at once and waited for their verdicts. The client went over the 100 connections
  that an address may have, and the gateway closed the address's WebSocket.
- **Cause:** The SDK's turns allow fewer than 100 calls at once. But Node frees a connection a moment after its answer
  has been read, so the next call of the same turn opened a second one.
- **Fix:** In Node, a call ends only once its connection is free. So one client has about as many connections as it has
  turns, which is 88.
- **Cost:** Several clients at one address can still exceed the limit together.
- **Test:** "a burst of calls opens no more connections than it has turns" in the SDK, which fails without the fix.
