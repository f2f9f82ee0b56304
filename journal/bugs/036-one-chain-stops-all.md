# 36. One chain can stop all promising by reporting a promise that the sequencers lack

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it, against G26.
- **Cause:** Any chain's report, at any time, stopped the leader.
- **Fix:** While most sequencers are trusted they hold every promise, so such a report now closes only that chain. A
  chain that had halted about 25 s before they restart is not waited for either (bug 24). This fix caused bug 194, and had a part in
  bug 195. Restarted sequencers then passed over a chain that was 1 s late, and signed a number twice if they had gone back
  with their anchors. They now do without a chain only if all gateways prove that no signed promise is lost, or the operator
  waives it. See [silent-witnesses.md](../silent-witnesses.md).
- **Since then:** An intact majority does without a minority of the chains, and asks no gateway; see
  [intact-majority.md](../intact-majority.md).
- **Cost:** Without an intact majority, one silent or lying chain keeps them down until `admin waive`.
- **Test:** `TestAChainThatReportsAnUnknownPromiseStopsOnlyItself`, `TestRolledBackSequencersPassOverNoSilentChain`,
  `TestBadChainsKeepRestartedSequencersDownOnlyIfTheyAreMostOrNoAnchorVouches`,
  `TestOneChainsVoucherKeepsRolledBackSequencersDownUnlessItIsForged`, and the simulation's
  `rollBackSequencersBesideOneChain` and `restartSequencersWithoutAChain`.
