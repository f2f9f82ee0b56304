# 452. The SDK passes no Bearer key of the operator's own making to a listed gateway

- **State:** open
- **Found by:** an independent tester, who attacked the fix of bug 411
- **How it showed:** An operator listed the hash of a key of 32 hex digits, which the gateways accept. The SDK sent it
  as a Bearer token. After a failover to a listed gateway, the client had the public rate, without any error. Before the
  fix of bug 411, it kept the key's rate.
- **Cause:** The SDK passes on a Bearer token only if it has the form of a key from `keelhaul key api`.
- **Fix:** None. Nothing tells the SDK whether any other token is an API key or a secret for a proxy. The fix of bug 411
  stays, because giving away such a secret is worse than a lower rate. A key of any form is passed on if it is in the
  URL, as `?key=`.
- **Cost:** none
- **Test:** "a listed gateway gets a Bearer key of any form" in the SDK, which is expected to fail.
