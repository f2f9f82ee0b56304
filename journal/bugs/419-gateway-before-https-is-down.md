# 419. `status` calls a running gateway down once `network.toml` has changed its `https`

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, the operator's `network.toml` had the change of bug 322 too. `status` said only that the
  gateway was down, and not that its certificate was missing. That invites the restart which would fail.
- **Cause:** It asked by the scheme in the file, and a gateway keeps its scheme until it restarts.
- **Fix:** It asks a gateway that gives no answer by the other scheme too, and reports that the gateway has not restarted
  with the setting.
- **Cost:** A second attempt for each gateway that is down, within the same time limit.
- **Test:** `TestAGatewayThatHasYetToRestartWithHTTPSIsNotDown`, which fails without the fix.
