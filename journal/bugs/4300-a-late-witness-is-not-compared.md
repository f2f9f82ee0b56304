# 4300. Once all replicas have restarted and pruned their logs, a witness of lost promises goes unheard

- **State:** fixed
- **Found by:** reading; the journal had it as a cost of [the witnesses](../witnesses.md)
- **How it showed:** In a test of the log. An entry of a history that the replicas had lost passed for their own, so G35's witness that "returns and knows better" stopped nothing.
- **Cause:** A replica knew the terms only of the entries that its process had held.
- **Fix:** With each checkpoint, a replica stores the first entry that it has had of each term. An entry is of another history if a later term had begun by its index.
  A replica that has since fetched a checkpoint knows only the later terms, but one objection stops all.
- **Cost:** A file `terms` of 16 bytes for each term, which is written once a term. Release 6 ignores it.
- **Test:** `TestAnEntryOfAnotherHistoryIsNoticedAfterAllHaveRestartedAndPrunedTheirLogs`
