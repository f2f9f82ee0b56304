# 2167. A damaged leader gave up half of the gateways

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It handed over to a sequencer that one of two gateways could not reach, and that gateway then
  refused everything.
- **Cause:** The fix of bug 2101 counted damage as half of a leader's worth.
- **Fix:** It counts as a hundredth.
- **Cost:** A damaged leader stays if no sound sequencer reaches as many gateways.
- **Test:** `TestADamagedLeaderGivesUpNoGateway`, which fails without the fix.
- **Checked again:** A first version still halved the worth of a damaged follower, which then never took over for a gateway.
