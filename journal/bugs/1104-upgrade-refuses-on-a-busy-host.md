# 1104. On a busy host, the rolling upgrade refused a few requests

- **State:** open
- **Found by:** `TestTheReleaseBeforeIsUpgradedWithNoStop`, at 33d36b05
- **How it showed:** Five requests got `chain_lagging`, beside 2,667 receipts. Nothing broke, and the longest gap was 191 ms.
  [An independent check](../runs/check-of-sharing-and-crowds.md#upgrades) saw 36 refusals in one run, and none in a later one.
- **Cause:** That run came before the fix of bug 1043, which explains such refusals. Since then two runs have refused 34 and 133
  requests, on an overloaded host where nodes stood still for over a second. A chain may really have lagged there.
- **Test:** `TestTheReleaseBeforeIsUpgradedWithNoStop`, whose checks are unchanged. It now logs when each node starts.
- **Known issue:** On a busy host, an upgrade from release 2 has refused a few requests.
