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
  override drops its legs, so this succeeds if a surviving log has all of that chain's final transactions. A chain that
  is restored from a backup keeps its own accounts if they still match its last final block, and then needs no book. If
  the book's accounts are those of one of the last 64 final blocks, as when the chain loses its disk between the
  override and the import, the chain executes the later transactions from the sequencers' logs and its own, and checks
  the result against the same digest. What is left cannot be fixed: a final transaction whose every copy is lost. Take
  two histories in which that transaction paid different recipients. The surviving disks differ only in hashes: the
  transaction's, and the digest of the accounts. To get the accounts back is to invert one of those. To reopen on other
  accounts would undo a final payment, and let its nonce be spent again. Only a record that held whole transactions
  would help, and that is another design.
- **Cost:** `cutoff` may be at most 3 s. With slots under 2 s an override may skip a few more blocks. The wire version
  is 7, and the version of the rules of admission is 5.
- **Test:** `TestAnOverrideSkipsTheBlocksThatAnyTuningCouldHavePromised`,
  `TestAChainThatLostItsDiskReopensAfterAnOverrideIfABookHasItsAccounts`,
  `TestAChainThatIsRestoredFromABackupReopensAfterAnOverride`,
  `TestAnOverrideIsDatedAfterEarlierOnesWhateverTheClockSays` and
  `TestALeaderThatHasMissedAnOverrideMakesNoMorePromises`, which fail without the fix. So does
  `TestARebuildExecutesTheFinalTransactionsThatOnlyTheSequencersLogsHave`. A chain that lost its disk also reopened on
  real processes, after an override under load. Two whole sets of sequencers were not run side by side.
  `TestAChainThatLostItsDiskTooReopensAfterAnOverride` is expected to fail.
- **Known issue:** If a chain's disk, its backups and the sequencers all lose one of its final transactions, that chain
  gets no promises again, even after an override.
