# 94. A claim in the last block of its window is paid, but the call answers `claim_expired`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Five of five such claims were refused, and were paid in the very block that the error named.
- **Cause:** The rules forget the promise in the block that opened it, so the claim looked new and late. Likewise only
  the last operator transaction counted as done.
- **Fix:** `Check` also looks among the forgotten verdicts, and the state keeps every operator transaction.
- **Cost:** none
- **Test:** `TestAClaimInTheLastBlockOfItsWindowIsDone`, which fails without the fix. The tester's script now passes.
