# 4006. After a recovery, an EVM chain's archive node deletes its history

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After any recovery, an old receipt, block, log and slot were `pruned`, and the plan had named no such loss. A lost disk did the
  same.
- **Cause:** One file in the node's directory was all that made it an archive, and `recover` did not carry it.
- **Fix:** The list of each store's files has `recover` carry it. The mark is also in the engine's directory and in the configuration, and any one
  restores the others. If the node's log has lost old blocks that the engine still has, the engine answers for them.
- **Cost:** To end an archive, three files must be deleted.
- **Test:** `TestAnArchiveNodePrunesNothing` and `TestAnArchivesEngineAnswersForTheBlocksThatItsNodeHasLost`.
