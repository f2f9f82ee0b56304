# 2150. A successor took a guarantor's returned surety

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A guarantor paid out its 1,000 ether from a removed EVM chain, and left its surety of 500 in the
  ledger. In the successor it had 0.
- **Cause:** The fix of 2142 let the surety settle that advance before the lost balances did.
- **Fix:** What is left of the lost balances at the end refunds what a surety has paid.
- **Cost:** The disks are the same if the guarantor had paid its surety out. It then gains that much of others' lost
  balances, which would have gone to nobody.
- **Test:** `TestASuretyPaysOnlyWhatLostBalancesCannot` failed before the fix. It replaces a test that forbade the refund.
