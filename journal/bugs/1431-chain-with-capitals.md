# 1431. No command could pay out, deposit or send to a chain named `Quay`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Every spelling got `unknown_chain`.
- **Cause:** The commands turned the name into small letters, and a founding chain may have capitals.
- **Fix:** They look the name up among the network's chains, in any case.
- **Test:** `TestSendFindsAChainWhoseNameHasCapitals`
