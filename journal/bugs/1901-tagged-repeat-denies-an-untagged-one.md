# 1901. A repeat with its tag denies a payout that a repeat without the tag has made

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** A payout ended unknown, and was repeated with only its nonce. A further repeat with the tag got
  "this one was not made".
- **Cause:** The record takes a payout with no tag for another call's, and the clients passed that on.
- **Fix:** A repeat does not deny an equal payout that has no tag; see [2030](2030-tagged-repeat-takes-an-untagged-payout.md).
  A first call does, since nobody can have repeated it.
- **Cost:** none
- **Test:** `TestTheRepeatOfAPayoutWithItsTagTakesNoEqualOneForItsOwn`, which fails without the fix, and its counterpart
  in the SDK.
