# 1910. After a power cut, `keelhaul_slots` gave the `finalBlock` 0

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A gateway was back before any leader or oracle.
- **Cause:** It gave a block that it did not know as 0. On a network older than five minutes, it then also gave the
  `openBlock` 1.
- **Fix:** The field is left out until it is known, and `openBlock` follows the clock meanwhile.
- **Cost:** `TestAGatewayThatHasHeardNobodyDoesNotSayThatNoBlockIsFinal`, which failed before the fix.
- **Test:** A program must allow for the missing field. After a long stop, that `openBlock` counts the slots of a gap
  that is still to come.
