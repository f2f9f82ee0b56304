# 1044. A wallet's resend of a promised leg is refused if the leader falls silent

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** A wallet resends a bundle's leg to a chain that lags or is closed. The gateway asks the leader whether
  the nonce is promised, gets no answer, and passes the refusal on. The wallet may then pay again.
- **Cause:** Any error of that question counted as "no".
- **Fix:** The gateway then asks the chain, and answers `outcome_unknown` if that cannot tell either.
- **Test:** `TestABundlesLegIsNotRefusedForItsChainsLag`
