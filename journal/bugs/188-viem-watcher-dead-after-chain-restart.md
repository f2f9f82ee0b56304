# 188. viem's `watchEvent` fails for ever after its chain restarts

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The watcher kept polling a filter that the chain had forgotten.
- **Cause:** viem creates its filter again only after the code -32000, and the chain answered -32602.
- **Fix:** An unknown filter gets -32000, as on Ethereum's nodes. Its reason is still `malformed`.
- **Cost:** none
- **Test:** `TestAForgottenFilterGetsTheCodeAfterWhichViemCreatesItAgain`, which fails without the fix. The tester's
  script now passes.
