# 1386. `verify` called a receipt valid that had a second, forged `promise`

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** `verify` exited with 0, while `JSON.parse` read a penalty that was never signed.
- **Cause:** Our reader took the first of two members, and most others take the last.
- **Fix:** The one reader of receipts in Go refuses any member that is given twice, at any depth, also escaped or in another
  case, which Go's own reader would take for it.
- **Cost:** A comparison of names for each receipt that a client reads.
- **Test:** `TestAReceiptThatHasAnyMemberTwiceIsInvalid`.
