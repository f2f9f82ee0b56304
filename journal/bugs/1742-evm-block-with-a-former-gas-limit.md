# 1742. An EVM block that was sealed in an outage of settlement could keep a former gas limit

- **State:** fixed
- **Found by:** reading the fix of bug 1318
- **How it showed:** In a unit test, such a block with legs counted as up to date.
- **Cause:** The check left those blocks out, because their headers do not show the gas that their legs reserved.
- **Fix:** The check adds up that gas from the legs.
- **Cost:** none
- **Test:** `TestAnEVMBlockWithLegsIsNotPostedWithAFormerGasLimit`.
