# 146. A third override within about an hour signs a lost sequence number again

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The second override's only promise was lost before any other node had seen it. The first promise
  after the third override had the same number, and 950 ether of the bond was burned.
- **Cause:** An override skipped at least 2^32 numbers past the highest known one. That is 68 minutes of the date, so
  the second override went ahead of the date. The third knew just as much, and computed the same number.
- **Fix:** The least skip is 2^22, which is 4 s of the date, and so less than an override keeps the chains closed. An
  operator's clock that is behind the last known override had the same effect. The command then adds that clock's
  reading, modulo 194 days, to the last override's date, so that a later override still goes further.
  If a lost override left no trace on any node, only the clock tells the next one how far to skip, so a clock that is
  set back between the two still brings the bug back.
- **Cost:** none
- **Test:** `TestAnOverrideSkipsTheNumbersOfAnEraThatNobodyKnows`, which fails without the fix, with a right and a wrong
  clock. The tester's script now passes.
  `TestAnOverrideSkipsALostEraAlthoughTheClockWasSetBack` is expected to fail.
- **Known issue:** If an override and all its promises are lost with no trace on any node, and the operator's clock is
  set back before the next override, a sequence number can be signed twice, which slashes the bond. Check the clock
  before you override.
