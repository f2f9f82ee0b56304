# 2122. A subscription to receipts took its client's rate for events

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Once a subscription to `transactionReceipts` had read as fast as it may, no rate was left for
  `keelhaul_getEvents` from the same address.
- **Cause:** Both spent one allowance. On a busy chain, the subscription takes each unit as soon as it is free.
- **Fix:** Subscriptions to receipts have an allowance of their own.
- **Cost:** A client can cause that rate of reads once more.
- **Test:** `TestASubscriptionToReceiptsLeavesTheRateForEvents`, which failed before the fix.
