# 209. A payment ends in `malformed`, and is made all the same

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The first gateway was silent, and the second did not know the API key. The payee got the ether.
- **Cause:** Both clients took a node's objection to a whole message for a refusal that every copy of the request gets.
- **Fix:** Such an objection now sends the call to the next node. It is the call's error only if no other node is left
  and no attempt may have taken effect.
- **Cost:** With a wrong key and one gateway down, a call takes 10 s, and ends in `unavailable` or `outcome_unknown`.
- **Test:** Three new cases of `TestRetries` and a test in the SDK. Two of the cases and that test fail without the fix.
  The tester's script now passes.
