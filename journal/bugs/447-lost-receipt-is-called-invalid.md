# 447. After a restore, clients call a lost receipt invalid until it is claimed

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** `keelhaul verify` accepted a receipt. After settlement was restored from a backup that was some
  minutes older, it rejected the same receipt, which still bound the operator.
- **Cause:** The clients reject a deadline that lies over 210 blocks beyond settlement's height, unless the promise is
  in the record, because a retired key might not bind for it. A restore moves that height back.
- **Fix:** For such a deadline the Go client's `Verify`, and so the command, now answer `unavailable`, and advise a claim.
  They cannot call the receipt valid: it stops binding if its key is retired before the claim (bug 445). A check against
  the request still calls the deadline unfair, as it has become. The SDK applies this limit only to new receipts.
- **Cost:** `Verify` no longer calls a receipt invalid for that deadline alone, even if its key is retired.
- **Test:** `TestAReceiptOfALostHistoryIsNotCalledInvalid`, which fails without the fix. Its last check, that the receipt
  is called valid, is expected to fail. So does the tester's script, which asks for the same.
- **Known issue:** After a restore, `keelhaul verify` and the Go client cannot confirm a receipt from over about 3 minutes
  after settlement's backup. With `--tx`, its deadline is called unfair. Claim it all the same.
