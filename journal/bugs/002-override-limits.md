# 2. An override can give a position twice, and cannot reopen a chain that lost its disk

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it: lowering `cutoff` or `lag_limit` first, a majority that still serves
  unseen, a wrong clock, and a chain that lost its disk too.
- **Cause:** The override took the blocks to skip from the present tuning, and its era from the operator's clock.
  Nothing told an unseen leader of it. It takes a chain's accounts from the chain, and a chain takes them from the
  sequencers.
- **Fix:** No tuning can now open a block more than 4 s ahead, and the override skips that much. Its era is later than
  any that a replica's term or a known sequence number shows. Pings tell each chain of the override, and a leader that
  missed it then makes no promise on that chain; a chain gives no accounts while a later block holds a leg. The pending
  nonce gets `unavailable` until the import, as it did before. A chain that lost its disk may now take its accounts from
  an overridden book, and checks them against its last final block. The book applies the final blocks before the
  override drops its legs, so this succeeds if a surviving log has all of that chain's final transactions. If one of
  those is lost with both the chain's disk and the sequencers', no fix is possible: the record has only hashes, so the
  accounts exist nowhere.
- **Cost:** `cutoff` may be at most 3 s. With slots under 2 s an override may skip a few more blocks. The wire version
  is 7, and the version of the rules of admission is 5.
- **Test:** `TestAnOverrideSkipsTheBlocksThatAnyTuningCouldHavePromised`,
  `TestAChainThatLostItsDiskReopensAfterAnOverrideIfABookHasItsAccounts`,
  `TestAnOverrideIsDatedAfterEarlierOnesWhateverTheClockSays` and
  `TestALeaderThatHasMissedAnOverrideMakesNoMorePromises`, which fail without the fix. A chain that lost its disk also
  reopened on real processes, after an override under load. Two whole sets of sequencers were not run side by side.
  `TestAChainThatLostItsDiskTooReopensAfterAnOverride` is expected to fail.
- **Known issue:** If a chain loses its disk, and the sequencers lose every copy of one of its final transactions, that
  chain gets no promises again, even after an override.
