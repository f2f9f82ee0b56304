# 397. `keelhaul send` refuses its own advice for a bundle's unknown outcome

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a lost answer, `send` advised sending the bundle again with `--tx A --tx B`. Both `send` and
  `verify` refused that, saying that `--tx` takes only one value. The tester also saw that `--tx "A,"` sent A alone, and
  that a right address with the prefix `0X` was called mistyped.
- **Cause:** The fix of bug 369 asked kong whether a flag is a list, and kong says no for a named slice type. kong also
  drops an empty last item of a list. The checksum test took the `X` for a digit.
- **Fix:** A flag of any slice type may be repeated. An argument that ends in a comma counts as empty. The checksum
  covers only the digits.
- **Cost:** The four commands refuse a file name that ends in a comma.
- **Test:** `TestEveryTransactionOfABundleMayHaveItsOwnFlag`, which fails without the fix, and a case in
  `TestArgumentsThatWouldMakeACommandDoSomethingElseAreRefused`.
