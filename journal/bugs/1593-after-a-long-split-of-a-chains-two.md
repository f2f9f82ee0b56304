# 1593. After a long split of a chain's two nodes, the judge passed any missed leg

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** `wasSplit` excused every miss after a split of over 25 s.
- **Cause:** It was added for a failing seed, while chains had two rules for sealing.
- **Fix:** `wasSplit` is gone with [the second rule](../one-rule-for-sealing.md). A chain with a standby may miss only
  if both nodes were hit, or a clock, and never for the scripted split. That split still ends 3 s before the longest
  wait of a seal. An independent check has read the present judge.
- **Cost:** none
- **Test:** `TestSeeds`
