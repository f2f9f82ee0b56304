# 174. An override drops promises that the surviving disks hold

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Two of three sequencers came back on intact disks, and the operator overrode. 6 of 333 receipts
  were never judged.
- **Cause:** The book gave settlement no statement from before an override, because the end of the surviving log may
  come from a deposed leader.
- **Fix:** Settlement gets every statement that the book holds. One that was never signed harms no lost receipt, which
  can still be claimed, and only two signed receipts make a conflict. The override still drops legs that are undelivered
  by then, because they could take the position of a lost promise. Their promises are now recorded, and so are paid
  without a claim. Bug 262 makes an exception of the last entries, if later promises are known to be lost.
- **Cost:** After an override, the operator may pay the penalties of a deposed leader's last promises, which nobody
  signed.
- **Test:** `TestAnOverrideRecordsThePromisesThatTheSurvivingDisksHold`, which fails without the fix. The tester's
  script now passes, with all 333 honored.
