# 1562. `keelhaul send` left its bundles unbound

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Whoever saw a leg could send it alone, with no penalty due.
- **Cause:** The command bound only with `--bind` or a beneficiary.
- **Fix:** It binds a bundle unless `--no-bind` is given, as both clients do. Transactions that a wallet has signed already
  cannot be bound by anyone else.
- **Cost:** The gas of a binding.
- **Test:** `TestSendBindsABundleUnlessToldNotTo`
