# 4772. Through viem's transport, a refused API key ends an unknown outcome in `malformed`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A payment was promised, and its answer lost. The key was then revoked. `send` threw `malformed` without `turnedAway`, which
  rules out every copy, and the recipient had the ether.
- **Cause:** The SDK knew an objection to a whole message by the shape of the answer, which viem's transport does not pass on.
- **Fix:** On that way every `malformed` and `too_large` counts as turned away, for every kind of call, and at gateways of any release.
- **Cost:** A call that is truly malformed is also tried at the other gateways, and stays unknown if an earlier answer was lost.
- **Test:** "a refused API key leaves an unknown outcome unknown", in `sdk/test/viem-route.test.ts`.
