# 1608. After the loss of most disks, an applied index of the log may be used again

- **State:** limit
- **Found by:** an independent review of the tests
- **How it showed:** The judge forgot such entries, so the reuse left no trace.
- **Cause:** If no survivor has an entry and none of its promises was signed, every disk and witness is as it would be
  had the entry never been made.
- **Fix:** None is possible. The judge keeps the entries, lets each such index be used once more, and counts it.
  An entry that any replica applies again has survived, and its index is then closed.
- **Test:** the disasters of `internal/testing/sim`
- **Limit:** Entries that nobody signed may be lost with most of the sequencers' disks.
