# 195. After a chain's false report, an override leaves the sequencers unable to elect, for good

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** A faulty chain reported the sequence number 2^62 to restarted sequencers. After the override, no
  restart and no further override brought a leader.
- **Cause:** The fixes of bugs 2, 10 and 36 together. A report of up to 2^62 was believed, the override's term went
  beyond the report, and Raft messages with a term above 2^62 are dropped.
- **Fix:** A report is believed only up to 2^46 beyond 2^52, the numbers of the year 2106, or beyond the replica's own
  numbers if those are higher. A chain that reports more counts as silent. So an override also stays below 2^53, unless
  the operator overrides dozens of times while the chain goes on lying.
- **Cost:** none
- **Test:** `TestNoReportOfAChainTakesAnOverrideBeyondTheNumbersOfJavaScript`, which fails without the fix. The tester's
  script waited for the report to be believed, so it was adapted to accept the warning of a silent chain too. It passes
  with 2^62, and with the highest report that is believed.
  `TestRepeatedFalseReportsKeepOverridesWithinTheNumbersOfJavaScript` is expected to fail.
- **Known issue:** A hostile chain that lies anew before each of dozens of overrides can push the sequence numbers
  beyond 2^53, which JavaScript's numbers cannot hold exactly. Replace such a chain's node before you override again.
