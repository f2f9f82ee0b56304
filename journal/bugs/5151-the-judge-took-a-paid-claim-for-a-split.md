# 5151. The simulation's judge took a paid claim for a paid split

- **State:** fixed
- **Found by:** fresh seed 1852826392915 of the simulation of whole nodes
- **How it showed:** After an override, the false report of a split got `true`.
- **Cause:** The judge was wrong. Since [bug 4702](4702-a-wallet-cannot-claim-what-an-override-lost.md), gateways claim the lost promises before the users make these reports.
  By [the record's rules](../../internal/record/README.md#splits), the payment for a broken promise stands for the splits of its legs, so the report is done, and pays nothing.
- **Fix:** The judge takes `true` only for a leg, at its position, of a promise from before an override that was claimed and is broken. The ledger is still checked to the wei.
- **Cost:** None.
- **Test:** That seed, in which five reports end so. `judgeCalledPaid` has the rule.
