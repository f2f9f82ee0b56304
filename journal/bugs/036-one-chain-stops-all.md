# 36. One chain can stop all promising by reporting a promise that the sequencers lack

- **State:** limit
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it, against G26.
- **Cause:** Any chain's report, at any time, stopped the leader.
- **Fix:** While most sequencers are trusted they hold every promise, so such a report now closes only that chain. A
  chain that had halted about 25 s before they restart is not waited for either (bug 24). This fix caused bug 194, and had a part in
  bug 195. The rest was long thought impossible: a hostile chain that reports one promise too many looks just like the
  only witness of a promise that all sequencers' disks have lost. The sequencers' anchors now tell the two apart, except
  for their last 50 ms. So while every sequencer has an anchor, silent chains are awaited for 1 s, and the furthest
  report of any chain counts only as far as a sequencer's MAC proves it. See [one-bad-chain.md](../one-bad-chain.md).
- **Cost:** A single chain that has lost its last proofs in a crash proves less than it knows (G35). G26 states what
  else remains: a lacking anchor, and two chains that lie.
- **Test:** `TestAChainThatReportsAnUnknownPromiseStopsOnlyItself`,
  `TestBadChainsKeepRestartedSequencersDownOnlyIfAnAnchorIsLackingOrTwoAgree`,
  `TestOneChainsVoucherKeepsRolledBackSequencersDownUnlessItIsForged`, and the simulation's
  `rollBackSequencersBesideOneChain` and `restartSequencersWithoutAChain`.
