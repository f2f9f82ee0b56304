# 197. While a chain is cut off from settlement, the resend of a broken promise is "already known"

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The wallet stopped resending, and its transaction never landed.
- **Cause:** In the fix of bugs 152 and 153, a chain whose `latest` was below the promised block counted as proof that
  the promise held. But `latest` stands still while blocks do not reach settlement.
- **Fix:** Such a chain proves nothing, so an oracle is asked. Without a verdict, a repeat whose block is due waits for
  that block, and gets `outcome_unknown` if it is not shown in time.
- **Cost:** A repeat of a pending promise asks an oracle too. While settlement is down, a repeat whose block is due gets
  `outcome_unknown`.
- **Test:** `TestAResendDoesNotTrustAChainThatIsBehind`, which fails without the fix. The tester's script now passes.
