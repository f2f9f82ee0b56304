# 1321. A bundle that had landed was told to name a later block

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Sent again after 72 s, it got `block_full`, which invites signing it anew.
- **Cause:** The gateway refused a bundle whose last block had sealed, unless the leader still had its promise.
- **Fix:** Every refusal passes through [the resolver](../resolver.md). A taken nonce gives `nonce_too_low`, and a broken
  promise its receipt.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
