# 470. The resend of a broken payment is told not to repeat it, and the payment is never made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A promise broke, and the account's next payment took its nonce. The resend with a new salt, which
  the guide advises, was told that its own transactions had the nonce, "so do not repeat the payment". Both clients and
  `keelhaul send` said so.
- **Cause:** While a nonce is promised and not final, a client does not know whose it is. Its message took any earlier
  send with another salt as proof, but that promise may have broken.
- **Fix:** The message says that the nonce may be either's, and to send the request again in a few seconds. Once the
  nonce is final, that gives `already_included` or a plain `nonce_too_low`, within the limits of bug 143. The client
  does not wait for that by itself, because every conflict over a nonce would then take seconds, and many reads.
  Likewise, `already_included` now says that a bundle's other legs may have missed their blocks.
- **Cost:** none
- **Test:** `TestANonceThatIsOnlyPromisedIsNotSaidToBeTheRequestsOwn` and its counterpart in the SDK, which fail without
  the fix. The tester's script now passes.
