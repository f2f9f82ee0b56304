# 482. Go clients that are used one at a time get their host's WebSockets reset

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 465
- **How it showed:** A service called `client.Dial` for each payment, 11 times a second. After 9 s the gateway reset its
  subscription.
- **Cause:** The first fix of bug 465 gave each client its own connections. These stayed idle for 30 s, and filled the
  100 of their address.
- **Fix:** The fix of bug 465 is undone.
- **Cost:** Bug 465 was open again, until it got a fix without a limit.
- **Test:** `TestClientsThatComeAndGoShareTheirConnections`, which fails with the first fix of bug 465.
