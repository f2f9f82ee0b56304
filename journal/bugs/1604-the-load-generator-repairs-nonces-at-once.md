# 1604. The load generator takes back the nonces of a doomed bundle at once

- **State:** limit
- **Found by:** an independent review of the tests
- **How it showed:** Since [bug 930](930-refusals-outlast-a-surge.md), the fault tests under load meet fewer gaps in
  nonces.
- **Cause:** The earlier generator went on signing bundles behind a gap that it knew of. The network was right to refuse
  them.
- **Fix:** None. The earlier generator would measure its own mistake. The audit's rules for nonces are unchanged, and
  the simulation's users still learn of each chain's nonce by a refusal.
- **Test:** `TestABusySenderRecoversFromOneRefusal`
- **Limit:** A busy sender of bundles recovers quickly from a refusal only if it goes back on every chain of its later
  bundles.
