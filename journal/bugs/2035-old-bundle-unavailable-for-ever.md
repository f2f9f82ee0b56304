# 2035. The repeat of a bundle from beyond the index is `unavailable` for ever

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** On a healthy network, a paid `eth_sendBundle` got `unavailable`, and a replaced bound leg `outcome_unknown`.
- **Cause:** The resolver passed on a chain's `pruned` only if the book's refusal was `nonce_too_low`.
- **Fix:** It does so for any refusal, if both the book and the chain say that the nonce is spent.
- **Cost:** none
- **Test:** The row "paid long ago, lagging" in `internal/gateway/fates_test.go`
