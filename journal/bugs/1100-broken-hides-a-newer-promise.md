# 1100. A look-up says `broken` for a transaction that has a newer promise

- **State:** open
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **How it would show:** A promise breaks, and its transaction is sent again and promised. Before that promise is in the record,
  a look-up reaches no sequencer that can search. It gives the old promise, as `broken`. Whoever then pays with a new nonce pays twice.
- **Cause:** In `internal/gateway/history.go`, a failed search of the newer promises is an error only if the record has no promise.
- **Not tried:** Answering `unavailable` in both cases. No look-up could then say `broken` while the sequencers are down, though
  `keelhaul_getVerdict` still would.
- **Test:** none
- **Known issue:** While no sequencer can be asked, `broken` may hide a newer promise.
