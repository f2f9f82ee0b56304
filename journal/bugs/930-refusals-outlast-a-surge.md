# 930. Refusals went on after a surge had ended

- **State:** fixed
- **Found by:** surge.json on [separate machines](../machines.md)
- **How it showed:** The network served all of 100,000 requests a second before the surge. For the 20 s after it, it
  refused 6.5% of the same load, as `overloaded` and then `nonce_too_high`. The median stayed near 50 ms. In the only
  other run, on an earlier build, the refusals ended within 2 s, as G16 promises.
- **Cause:** We take the `overloaded` for [bug 1120](1120-budget-starves-a-gateway.md). With its fix they ended within 2 s, in one
  run on 23 machines. The `nonce_too_high` still lasted 20 s, and were right. The load generator took a nonce back only on
  the chains of the refused request. A bundle that was under way behind it then left a gap on another chain, and with many
  bundles in a round trip, the busiest senders never caught up.
- **Fix:** The generator goes back at once on every chain of such a bundle. In
  [the next run](../runs/machines-of-release-4.md) on those machines, all was served from 2 s after the surge.
- **Test:** `TestAllIsNormalTwoSecondsAfterAnyTrouble` and `TestABusySenderRecoversFromOneRefusal`. Without the fix, one refusal
  causes 1,707 more in the second.
