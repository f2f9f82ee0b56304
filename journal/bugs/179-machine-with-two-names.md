# 179. A machine that is shipped to under two names refuses most of its nodes after a reboot

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A gateway had the machine's public name, and its other nodes the private one. After a reboot, the
  nodes of the first shipment refused to start.
- **Cause:** The fix of bug 166 noted one host for the whole directory, and each shipment overwrote it.
- **Fix:** The note is now kept for each node, in `shipped/NAME`.
- **Cost:** none
- **Test:** `TestAHostGetsItsOwnKeysAndUnitsAndNoOthers`. The tester's script now passes.
