# 92. `keelhaul verify --network F --tx` calls honest receipts invalid after an outage of settlement

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After an outage of 40 s, a saved network made every new deadline look too early.
- **Cause:** The height was estimated from the saved block, and used as a lower bound, although it is only an upper
  bound.
- **Fix:** `Network.Check` and `checkReceipt` allow for an outage since the saved block. The clients' own checks, which
  use a block that was just fetched, are as strict as before.
- **Cost:** An old saved block catches fewer deadlines that are too early. The command says so when that applies.
- **Test:** `TestASavedNetworkAcceptsAReceiptFromAfterAnOutage` and its counterpart in the SDK, which fail without the
  fix. The tester's script now passes.
