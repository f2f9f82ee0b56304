# 1412. A repeat with the options that the client had returned never ended in `expired`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Each repeat took 10 s, and ended in `outcome_unknown`.
- **Cause:** The clients compared them only with the relative options of the first call.
- **Fix:** They also compare them with those that were sent.
- **Cost:** None.
- **Test:** `TestARepeatWithTheOptionsThatWereSentCanExpire`, `sdk/test/outcomes.test.ts`
