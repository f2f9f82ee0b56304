# 195. After a chain's false report, an override leaves the sequencers unable to elect, for good

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A faulty chain reported the sequence number 2^62 to restarted sequencers. After the override, no
  restart and no further override brought a leader.
- **Cause:** The fixes of bugs 2, 10 and 36 together. A report of up to 2^62 was believed, the override's term went
  beyond the report, and Raft messages with a term above 2^62 are dropped.
- **Fix:** A report is believed only up to 2^52, the numbers of the year 2106, or up to 2^22 beyond what settlement or
  the book has reached, since no true promise is further ahead. A chain that reports more counts as silent. A first fix
  let each lie add 2^46, and each override with a clock behind it up to 2^44. Since the fix of bug 146 neither is
  needed, so a lie and an override together add under 2^24. It would take over 2^28 overrides to reach 2^53.
- **Cost:** none
- **Test:** `TestNoReportOfAChainTakesAnOverrideBeyondTheNumbersOfJavaScript` and
  `TestRepeatedFalseReportsKeepOverridesWithinTheNumbersOfJavaScript`, which fail without the fix. The tester's script
  waited for the report to be believed, so it was adapted to accept the warning of a silent chain too. It passes.
