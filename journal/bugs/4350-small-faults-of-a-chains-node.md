# 4350. Small faults of a chain's node, its engine and its copies

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Most by reading, and none with a script. The table has each.
- **Cause:** See the table.
- **Fix:** See the table.
- **Cost:** A proof's file has 8 more bytes, which release 6 ignores. A member reads its checkpoints and states again, at about 1 MiB a second for each.
  An estimate that names a sender and no price asks the leader for a balance. A node that has run under the rules of release 5 stays an archive until its operator ends that.
- **Test:** See the table.

| what went wrong | fix | test |
| --- | --- | --- |
| `finish-upgrade` from release 5 made an EVM chain delete its history unasked. | A node that runs under those rules becomes an archive. | `TestAnUpgradeDeletesNoHistoryOfAnEVMChain` |
| An honored transaction beyond the index of pruned blocks got `promise_broken`. | The gateway asks whether the chain still knows that block. | `TestALookUpCallsNoPromiseBrokenBeyondTheChainsIndex` |
| ethers could not spend what an early receipt had paid, since its estimate has no price. | Such an estimate waits for ether that is on its way. | `TestAnEstimateWithoutAPriceWaitsOnlyForEtherThatIsOnItsWay` |
| A result of 39 kB was null, since each log counted as 600 bytes. | A log counts by its topics. | `TestALegWithManySmallLogsGetsItsResult` |
| A restarted node took a lost engine for fit until its first order. | It compares with its first open block. | `TestARestartedNodeTakesALostEngineForUnfitBeforeItsFirstOrder` |
| In a backlog, a payment to a final contract was estimated at 21,000 gas. | The estimate takes the last sealed state if that is later. | `TestAPaymentToASealedContractIsEstimatedWhileThePendingStateStandsStill` |
| A long outage of settlement let the engine prune the final block's state. | No sweep passes the final block. | `TestTheStateOfTheFinalBlockOutlastsAnOutageOfSettlement` |
| `evm_history_mib` stopped a node whose `retain_mib` was above it. | A node that prunes may hold its retention. | `TestOnlyANodeThatCannotPruneStopsAtTheBoundOnItsHistory` |
| An unreadable page of the cashbook stopped its node at every start. | It counts as damaged, and is fetched again. | `TestAnUnreadablePageCountsAsDamaged` |
| A member never noticed that its checkpoint or state had rotted. | It reads them again. | `TestAKeeperReplacesACheckpointThatRotsUnread` |
| An old disk called blocks `lost` that the members had pruned. | It asks where they have pruned. | `TestWhatTheMembersHavePrunedIsNotLostToAnOldDisk` |
| A flipped bit could raise the height of a chain's attestation for months. | Proofs have a checksum. | `TestNoFlippedBitChangesAnAttestation` |
| A lowered `retain_mib` freed no space at the start of an EVM chain. | A node that has a copy of its state prunes then. | None of its own; it shares the code of simulated chains. |
