# 2164. An override failed during an upgrade

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While the sequencers were of release 4, this release's `admin override` failed after 35 s, and the
  network stayed down (R19, U3).
- **Cause:** The fix of bug 1520 signs the order, and release 4 refuses a field that it does not know.
- **Fix:** A sequencer that fails the signed order gets it without the signature. After `finish-upgrade`, settlement
  ignores such an order.
- **Cost:** None.
- **Test:** One that failed before the fix. Both went with release 6, whose tool cannot reach a sequencer of release 4.
