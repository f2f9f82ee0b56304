# 1375. The repeat of a request with a small penalty ended as unknown

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Both clients rejected a receipt that they had just verified.
- **Cause:** The floor on penalties was a test of validity, though a repeat gets its earlier promise whatever that asked
  for.
- **Fix:** A binding receipt below the floor comes inside `already_known`. Offline checks still reject it.
- **Cost:** None.
- **Test:** `TestTheRepeatOfARequestWithASmallPenaltyIsToldOfItsPromise`, `sdk/test/terms.test.ts`
