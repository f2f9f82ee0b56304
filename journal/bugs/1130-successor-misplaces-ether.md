# 1130. A successor repeats or loses payouts, and gives bonds and sureties to the escrow

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it would show:** After a recovery, an account's undone payouts beyond its last 16 are gone. A deposit that was not final in the
  surviving record is in the escrow, whatever it was for, and an undone one leaves the escrow. Only some of this is in the plan.
- **Cause:** `Transit.Reconcile` read only the accounts' recent payouts, and the vault's balance.
- **Fix:** It reads payouts from all surviving headers, and deposits from the chain's transactions, which name their purpose. The
  rest stops `recover apply`.
  [The journal](../conservation.md) has the alternatives.
- **Test:** `TestUndonePayoutsComeFromTheRecordOrElseStopTheRecovery`, `TestASuccessorKeepsEachDepositForItsPurpose`.
