# 2053. `bench --config` did not trust the generated certificates

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After `init --https`, it ended with "certificate signed by unknown authority".
- **Cause:** It dials its own WebSockets, with the default settings.
- **Fix:** It takes the settings from package nodecall.
- **Cost:** None.
- **Test:** `TestAProductionNetworkIsClosedToStrangers` runs it without `SSL_CERT_FILE`, and fails without the fix.
