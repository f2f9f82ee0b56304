# 284. While one gateway lags, the lead goes straight back after a hand-over

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `admin hand-over` reported success, and a moment later the old leader led again.
- **Cause:** That of bug 283. The former leader still counted the lagging gateway, and its successor did not.
- **Fix:** That of bug 283: a replica reports only its quick links, whether or not it has led.
- **Cost:** none
- **Test:** `TestALaggingGatewayUndoesNoHandOver`, which fails without the fix. The tester's script now passes.
