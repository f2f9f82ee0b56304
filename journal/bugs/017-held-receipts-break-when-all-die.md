# 17. Receipts that clients hold break when all sequencers vanish

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The leader's legs did not reach the chains, and then all sequencers were killed. 5 to 63 receipts
  that clients held broke.
- **Cause:** The leader signed once the legs were in its socket, or even 256 KiB behind.
- **Fix:** A request gets its receipt only when its chains have the legs. At first that held only for `lag_limit`, and now also for a
  chain that is down or far behind. Such a chain also waits for the legs before it seals. The stream and look-ups do not wait for a
  failing chain. See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** A round trip to its chains for each receipt. When a chain fails, its last requests get `outcome_unknown` after 4.5 s.
- **Test:** `TestASlowChainDelaysOnlyTheReceiptsThatNameIt` and `TestNoReceiptLeavesWhileAFailingChainLacksItsLeg`.
- **Later:** Since blocks wait for the log, only an outage of 25 s can break such a receipt. From release 6 on, a receipt waits for its chains
  only [if its client asks](../receipt-at-the-commit.md).
