# 156. While the clock of settlement's leader is 35 s slow, clients call honest receipts invalid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `keelhaul send` failed with "its times are unfair", and the recipient was paid.
- **Cause:** The clients estimate settlement's height from a block's time, which is on the leading member's clock. A
  slow clock makes an honest deadline look too early.
- **Fix:** An early deadline does harm only if the promise must be claimed. So both clients, and `keelhaul verify --tx`
  at a gateway, accept a receipt with no other flaw once its promise is in the record. Any other rejected receipt leaves
  the outcome unknown (bug 80).
- **Cost:** While the clock is that slow, a receipt takes a second or two longer.
- **Test:** `TestAReceiptThatLooksTooLateToClaimIsAcceptedIfItsPromiseIsInTheRecord` and its counterpart in the SDK,
  which fail without the fix. The tester's script now passes.
