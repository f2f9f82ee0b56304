# 1344. A subscription to logs ignored its range

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It gave logs that were not final, or were beyond `toBlock`.
- **Cause:** The gateway had a loop of its own, which knew only addresses and topics.
- **Fix:** A subscription is a filter that the gateway polls.
- **Cost:** A range that a filter would refuse is now refused here too.
- **Test:** `TestASubscriptionToLogsIsAFilterWithItsRange`, `TestFiltersGiveTheLogsThatGethHas`
