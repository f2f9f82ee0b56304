# 411. The clients send a proxy's secrets to the listed gateways

- **State:** fixed
- **Found by:** an independent tester, by reading the code
- **How it showed:** In a test, the SDK sent the Bearer token that its transport had for a proxy to a gateway that the
  network listed. Both clients did the same with every parameter in the first URL's query, such as `?token=`.
- **Cause:** The clients took the whole query, and since the fix of bug 328 the SDK took any Bearer token, for the API
  key.
- **Fix:** A listed gateway gets only the parameter `key`, and a Bearer token only if it has the form of a key from
  `keelhaul key api`, which is 26 characters of base 32. Whatever is given in one of these two ways counts as an API
  key.
- **Cost:** A Bearer key that was made in another way was no longer passed on, which is bug 452.
- **Test:** `TestListedGatewaysGetNoSecretOfAProxy`, and in the SDK "calls carry the headers of the client's transport,
  and a listed gateway gets only the API key" and "a client turns to a listed gateway, with its API key, when its own
  has gone". All fail without the fix.
