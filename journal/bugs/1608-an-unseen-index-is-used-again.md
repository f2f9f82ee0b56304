# 1608. After the loss of most disks, an applied index of the log may be used again

- **State:** limit
- **Found by:** an independent review of the tests
- **How it showed:** The judge forgot such entries, so the reuse left no trace.
- **Cause:** If no survivor has an entry and none of its promises was signed, every disk and witness is as it would be
  had the entry never been made.
- **Fix:** None is possible. The judge keeps the entries, lets each such index be used once more, and counts it.
  An entry that any replica applies again has survived, and its index is then closed.
- **Test:** the disasters of `internal/testing/sim`
- **Limit:** Take two runs that are alike until some sequencers apply an entry in the first, while in the second its request
  is lost on the way. Nothing of it is signed, stated or delivered, and then the disks that have it are lost in both. Every node and
  every client has now seen the same in both runs. In the second the index is free, and the log must go on there, so it does in the first.
  Skipping some indexes after each such loss would bring no entry back. Nobody was told that the request was saved: its sender got no
  answer, or `outcome_unknown`, and sends it again.
