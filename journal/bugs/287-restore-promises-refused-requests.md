# 287. Sequencers restored from a backup make promises of requests that they had refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A backup held five requests that were later placed anew and refused. After the restore they became
  promises for a sealed block, and were paid.
- **Cause:** The basis of bug 255 moved only with a promise, and travelled only with legs and statements.
- **Fix:** A gateway gives a refusal that an older log could undo only once [settlement holds its basis](../eras.md),
  and no log that ends earlier wins a unanimous election. At first, pings gave that basis to the chains, which left the
  refusals that no chain had heard of. Holding every answer until a chain had the basis was tried: with all chains down,
  even repeats got no answer for 30 s, and a chain's disk can go back too. Settlement's log cannot.
- **Cost:** Such a refusal waits for one commit of settlement, and ends in `outcome_unknown` while settlement is down.
  Such a backup needs an override.
- **Test:** `TestABackupDoesNotPromiseARequestWhoseRefusalNoWitnessHasHeardOf`,
  `TestARefusalThatAnOlderLogCouldUndoWaitsForSettlement` and `TestWithoutSettlementOnlyWhatABackupCouldUndoIsHeldBack`.
