# 452. The SDK passes no Bearer key of the operator's own making to a listed gateway

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 411
- **How it showed:** An operator listed the hash of a key of 32 hex digits, which the gateways accept. The SDK sent it
  as a Bearer token. After a failover to a listed gateway, the client had the public rate, without any error. Before the
  fix of bug 411, it kept the key's rate.
- **Cause:** The SDK passes on a Bearer token only if it has the form of a key from `keelhaul key api`.
- **Fix:** `keelhaul_network` names the call's API key in `apiKeyId`, by the first 8 bytes of its SHA-256 hash. The SDK
  also passes on a token that has this hash. A mere "you have a key" would not do: a proxy may exchange its own token
  for an API key, and the SDK would then give that token away, as in bug 411.
- **Cost:** A new field. The users of such a proxy learn a part of the hash of its key, with which they can test guesses.
  A gateway of an earlier version names no key, so its clients still pass on only keys of the usual form.
- **Test:** "a listed gateway gets a Bearer key of any form, once a gateway has named it" in the SDK, and
  `TestTheNetworkNamesTheCallsAPIKey`, which fail without the fix.
