# 4740. All clients behind a proxy share one address's limits

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** They had 500 units a second and 100 connections together, so one could shut out the others. Raising the limits raised them for everybody.
- **Cause:** A node knew only the address of the connection.
- **Fix:** For the addresses under `proxies`, a request counts against the last entry of `X-Forwarded-For`, and no limit on an address's connections applies. No default can do
  that: a node cannot tell a proxy from a client that sends the header. The same review noted that `max_accounts` can fill. That bounds memory, and is [bug 1517](1517-anyone-with-ether-can-fill-the-account-tables.md).
- **Cost:** The proxy must limit each client's connections.
- **Test:** `TestClientsBehindAListedProxyHaveLimitsOfTheirOwn` fails without the fix.
