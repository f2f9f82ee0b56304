# 447. After a restore, clients call a lost receipt invalid until it is claimed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `keelhaul verify` accepted a receipt. After settlement was restored from a backup that was some
  minutes older, it rejected the same receipt, which still bound the operator.
- **Cause:** The clients reject a deadline that lies over 210 blocks beyond settlement's height, unless the promise is
  in the record, because a retired key might not bind for it. A restore moves that height back.
- **Fix:** `keelhaul_network` lists a successor's predecessors. Both clients verify their receipts under the old domain,
  and compare the deadline with no height. See [successors](../successors.md).
- **Cost:** none
- **Test:** `TestAReceiptOfALostHistoryIsNotCalledInvalid`, and the SDK's test of a predecessor's receipt.
