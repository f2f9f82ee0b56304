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
  nonce gets `unavailable` until the import, as it did before. For a chain that lost its disk together with the
  sequencers' no fix is possible: the record has only hashes, so its accounts exist nowhere.
- **Cost:** `cutoff` may be at most 3 s. With slots under 2 s an override may skip a few more blocks. The wire version
  is 7.
- **Test:** `TestAnOverrideSkipsTheBlocksThatAnyTuningCouldHavePromised`,
  `TestAnOverrideIsDatedAfterEarlierOnesWhateverTheClockSays` and
  `TestALeaderThatHasMissedAnOverrideMakesNoMorePromises`, which fail without the fix. Two whole sets of sequencers were
  not run side by side. `TestAChainThatLostItsDiskTooReopensAfterAnOverride` is expected to fail.
- **Known issue:** If a chain loses its disk together with the sequencers' disks, it gets no promises again, even after
  an override.
