# 447. After a restore, clients call a lost receipt invalid until it is claimed

- **State:** open
- **Found by:** an independent tester
- **How it showed:** `keelhaul verify` accepted a receipt. After settlement was restored from a backup that was some
  minutes older, it rejected the same receipt, which still bound the operator.
- **Cause:** The clients reject a deadline that lies over 210 blocks beyond settlement's height, unless the promise is
  in the record, because a retired key might not bind for it. A restore moves that height back.
- **Fix:** None. Without that check, a client would accept receipts of a retired key that cannot be claimed (bug 5).
  We tried answering `unavailable` for such a deadline. The receipt was then not confirmed either, and bug 5's case was no
  longer called invalid, so `TestADeadlineThatARetiredKeyMayNotReachIsRejectedWhileSettlementIsDown` failed. That was
  undone. Nor can the receipt be called valid: it stops binding if its key is retired before the claim (bug 445).
- **Cost:** none
- **Test:** `TestAReceiptOfALostHistoryIsNotCalledInvalid` is expected to fail.
- **Known issue:** After a restore, `keelhaul verify` and the clients can call a receipt from over about 3 minutes after
  settlement's backup invalid, for its deadline. Claim it all the same.
