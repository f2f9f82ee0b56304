# 374. The SDK keeps every account that has ever sent

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test. A client held the pipeline and the signer of each account for as long as it lived.
- **Cause:** Nothing removed a pipeline from the client's map.
- **Fix:** Beyond 1,024 pipelines, the oldest idle ones are dropped.
- **Cost:** If no gateway tells a forgotten account's nonce, `send` fails, where it would have tried its own count.
- **Test:** "the client forgets accounts that have long been idle" in the SDK, which fails without the fix.
