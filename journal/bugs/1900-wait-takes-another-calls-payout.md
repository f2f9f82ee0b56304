# 1900. The wait for a payout takes an equal payout of another call for its own

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** After `outcome_unknown`, the wait reported the payout as credited, though another process had used
  its nonce.
- **Cause:** It compared only the hash, since `keelhaul_getPayouts` gave no tag.
- **Fix:** That method gives each payout's `tag`. The wait and the repeat share one rule for it, in both clients.
- **Cost:** none
- **Test:** `TestTheRepeatOfAPayoutWithItsTagTakesNoEqualOneForItsOwn`, which fails without the fix, and its counterpart
  in the SDK.
