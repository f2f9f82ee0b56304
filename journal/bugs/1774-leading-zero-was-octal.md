# 1774. A number with a leading zero was read as octal

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `add-chain --chain-id 07007 --slot-ms 0500` registered the ID 3591 and a slot of 320 ms, for good.
- **Cause:** The parser of flags reads integers as Go does.
- **Fix:** Every integer on the command line is decimal, unless it has a prefix such as `0x`.
- **Test:** `TestALeadingZeroDoesNotMakeANumberOctal`
