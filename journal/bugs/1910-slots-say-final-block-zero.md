# 1910. After a power cut, `keelhaul_slots` gives the `finalBlock` 0

- **State:** open
- **Found by:** an independent check
- **How it showed:** A gateway was back before any leader or oracle.
- **Cause:** It gives a block that it does not know as 0. The fix of bug 1353 left that case.
- **Fix:** None has been tried. Clients expect the method to answer while there is no leader.
- **Test:** `TestAGatewayThatHasHeardNobodyDoesNotSayThatNoBlockIsFinal` is expected to fail.
