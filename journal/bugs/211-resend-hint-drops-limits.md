# 211. The advice of `keelhaul send` makes a payment that `--min-penalty` forbade

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a lost connection, the advised resend was promised with a far lower penalty.
- **Cause:** The advice repeated the salt, and not the other options.
- **Fix:** It has `--min-penalty` and `--max-blocks-ahead` too, and the guide asks for the same options.
- **Cost:** none
- **Test:** `TestTheAdviceAfterAnUnknownOutcomeHasTheLimits`, which fails without the fix. The tester's script now
  passes.
