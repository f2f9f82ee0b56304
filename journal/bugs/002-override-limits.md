# 2. An override can give a position twice, and cannot reopen a chain that lost its disk

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it: lowering `cutoff` or `lag_limit` first, a majority that still serves
  unseen, a wrong clock, and a chain that lost its disk too.
- **Cause:** The override took the blocks to skip from the present tuning, and its era from the operator's clock.
  Nothing told an unseen leader of it. It takes a chain's accounts from the chain, and a chain takes them from the
  sequencers.
- **Fix:** Settlement issues the eras and plans each override, so neither the tuning nor a clock decides what is skipped.
  A chain no longer takes anything from the sequencers: a block is posted only once most members have it with its
  transactions, and they keep the chain's checkpoint too ([the copies](../copies.md)). Earlier fixes searched the
  sequencers' books and logs, and could not find a transaction that all of those had lost.
- **Cost:** Each member keeps a copy of every chain.
- **Test:** `TestAChainThatLostItsDiskTooReopensAfterAnOverride` and
  `TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs`.
