# 82. After `outcome_unknown`, a resend tells the user to sign again once 70 s have passed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The resend got `nonce_too_low`, with the advice to sign again, although the payment had been made.
- **Cause:** The sequencers forget a request after 70 s, and nobody looked at whose transaction had the nonce. The
  command's hint also left out the salt.
- **Fix:** On `nonce_too_low`, both clients look the transactions up on their chains. They report the new reason
  `already_included` if one is in a block, and `outcome_unknown` if the chain cannot say. The gateway's message no
  longer advises signing again, and the hint has the salt.
  The fix was wrong for pruned transactions (bug 210), and the hint lacked two options (bug 211).
- **Cost:** A new reason in both clients, and two more calls for each transaction of such a request.
- **Test:** `TestANonceThatIsTooLowIsLookedUpOnItsChain` and its counterparts in the SDK, which fail without the fix.
  The tester's script now passes.
