# 4777. `replace` and `cancel` exit with 1 if they reach no gateway, although an earlier run has paid

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A replacement ended in 3, and landed. Its repeat reached no gateway, and exited with 1, which for `send` means that no payment was made.
- **Cause:** The failures before the first look at the nonces were returned as they were.
- **Fix:** Every failure but a mistake in the flags exits with 3, and says that the given transactions may land.
- **Cost:** none
- **Test:** `TestAReplacementThatReachesNoGatewayDoesNotSayThatNothingWasPaid`
