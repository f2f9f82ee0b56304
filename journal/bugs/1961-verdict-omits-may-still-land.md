# 1961. `keelhaul verdict` did not warn that a carried leg may still land

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A successor judged an EVM leg missed while geth was down. The command gave no warning, and the leg
  landed.
- **Cause:** It compared the successor's block with the predecessor's deadline. The documents gave programs the same
  test.
- **Fix:** `verdict` and `claim` warn for a predecessor's receipt, and if no gateway can tell whose it is. The documents
  say the same.
- **Test:** `TestAVerdictAtTheDeadlineWarnsThatTheLegsMayLand`, which was extended after the fix.
