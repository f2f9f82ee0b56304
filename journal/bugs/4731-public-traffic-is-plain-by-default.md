# 4731. Public traffic is plain HTTP by default

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** `init` made a network on public addresses that carried API keys and private transactions in the clear. With `--https`, all roles but the gateway still answered plain HTTP.
- **Cause:** HTTPS was an option.
- **Fix:** Beyond loopback, `init` turns it on unless it gets `--plain-http`, or makes a network for tests. So do the commands that add or move the first node beyond loopback. In a
  network that release 7 has founded, a node with HTTPS refuses plain requests. Others go on answering them, since monitors and outsiders may rely on that.
- **Cost:** Clients of a new network must trust `gateways.crt` until it has public certificates. A script that follows the old guide needs `--plain-http`.
- **Test:** `TestBeyondLoopbackANodeServesPlainHTTPOnlyIfTheOperatorSaysSo` and `TestAProductionNetworkIsClosedToStrangers` fail without the fix.
