# 161. A bundle in which one leg has a sufficient tip is never repriced

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Bundles ended in `underpriced` at 0.15 gwei, with a ceiling of 1,000.
- **Cause:** A refusal names a chain and not a leg, and both clients gave up if any leg on that chain could not pay
  more.
- **Fix:** They sign again if any leg on that chain can pay more.
- **Cost:** One more round trip if the leg with the tip was the underpriced one.
- **Test:** `TestABundleIsRepricedAlthoughOneLegHasATip` and its counterpart in the SDK, which fail without the fix. The
  tester's script now passes.
