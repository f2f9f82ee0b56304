# 2080. In a successor, the repeat of a credited payout said that it was not made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The user followed the message, and paid 400 ether twice.
- **Cause:** A payout that only its chain remembers comes back with no tag. Since the fix of bug 2030, the clients took it
  for another call's.
- **Fix:** The record marks such a payout as `tagLost`, and both clients accept it if it is equal, as `keelhaul_payout` does.
  The mark replaces a guess, which also covered untagged payouts that were pending in a recovery.
- **Cost:** A field in the checkpoint and in `keelhaul_getPayouts`. If two calls sent equal payouts with one nonce, and no disk
  has the tag, the repeats of both are confirmed. A repeat for the whole balance names no amount, so any counts as equal.
- **Test:** `TestARepeatAcceptsAnEqualPayoutWhoseTagIsLost` failed before the fix. The SDK has a counterpart.
