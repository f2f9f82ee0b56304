# 153. While one oracle is behind, a wallet's resend of a broken promise is confirmed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** An oracle that was cut off said `unknown`. The resend returned the hash, and the payment was never
  made.
- **Cause:** Any status but `broken` counted as proof that the promise held.
- **Fix:** The chain is asked first (see bug 152). If it does not answer within 1 s, only the verdicts `honored` and
  `broken` count, and any other gives `outcome_unknown`.
  A chain that was behind was trusted in the same way: see bug 197.
- **Cost:** While the gateway cannot reach the chain, a repeat of a pending promise gets `outcome_unknown`.
- **Test:** `TestAResendDoesNotTrustAnOracleThatIsBehind`, which fails without the fix. The tester's script now passes.
