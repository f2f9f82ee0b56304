# 4774. A payout that is repeated with its tag, but without its nonce, pays again

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After `outcome_unknown`, each `payout` with only the error's tag made a new payout.
- **Cause:** Without a nonce, both clients drew a new tag. Only withdrawals refused that mistake.
- **Fix:** Payouts refuse it too, as `malformed`, and so do the commands.
- **Cost:** none
- **Test:** `TestAPayoutWithATagAndNoNonceIsRefused` and `sdk/test/viem-route.test.ts`.
