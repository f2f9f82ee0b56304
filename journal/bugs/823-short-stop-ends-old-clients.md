# 823. A stop of six minutes ends every running client of release 1

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The default network was stopped for six minutes. Its Go and TypeScript clients of release 1 then
  got `outcome_unknown` once, and after that failed every call with "the gateway now describes another network".
- **Cause:** After five minutes a chain left a [gap](../gaps.md), which changes its `offsetMs`. That is bug 761, but
  with no order of the operator. One chain's stop is enough.
- **Fix:** What a stop costs is blocks, so the bound now counts those. A simulated chain makes up for 1,500, as one of
  200 ms already did. With the default slot that is 50 minutes. Longer stops remain under bug 761.
- **Cost:** A chain with the default slot may have 1,500 blocks to seal after a stop, and not 150.
- **Test:** `TestAStopOfFewSlotsMovesNoSeal`
