# 1604. The load generator takes back the nonces of a doomed bundle at once

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** Since [bug 930](930-refusals-outlast-a-surge.md), the fault tests under load meet fewer gaps in
  nonces.
- **Cause:** The earlier generator went on signing bundles behind a gap that it knew of. The network was right to refuse
  them.
- **Fix:** The generator stays as it is, since it would measure its own mistake. The checker's senders, which run in every
  schedule, now make the gaps. Beside a tenth of their requests goes one whose nonces are too high on one chain, and right
  on the others. The checker's rules for G3, G10 and G11 judge the answers and the chains. Fault tests that have only the
  bench get no more gaps than before.
- **Test:** `TestAnHonestRecordPassesAndADoctoredOneDoesNot` plays such requests under faults. `TestASenderLeavesAGapOnOneChain`
  checks their nonces.
