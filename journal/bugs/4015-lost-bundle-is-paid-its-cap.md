# 4015. After an override, a split pays a bundle's cap

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A bundle with `penalty` 1 ether and `minPenalty` 1 wei had a receipt for 0.00005 ether. An override lost it, and the report of
  its split paid 1 ether. A split that a chain staged cost the same cap for the least fee.
- **Cause:** The record took `penalty` for an amount. Beside `minPenalty` the book takes it for a cap.
- **Fix:** From release 7 on, a split pays what its fee buys, within both terms. Across an override it pays the floor, since the book may have
  lowered the penalty that far, and a claim of the receipt pays the rest. Until then a member writes no report for which the two rules differ.
- **Cost:** Such a report gets `unavailable` until `finish-upgrade`. Afterwards, whoever has paid a tip needs its receipt to get more than the floor.
- **Test:** `TestALostBundleIsPaidItsReceiptsPenaltyAndNotItsCap` and `TestASplitPaysNoMoreThanItsFeeBuys`.
