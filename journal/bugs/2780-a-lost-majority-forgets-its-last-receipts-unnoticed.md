# 2780. The loss of most sequencers' machines can go unnoticed, since their last receipts have no witness

- **State:** fixed
- **Found by:** the simulation of the cores, in a world without anchors, and an independent check of the changed tests
- **How it showed:** One seed of a disaster gave sequence number 92 twice, 20 ms before the operator's override. Later changes moved the
  seeds. The scripted test replaces the leader and one follower by empty machines just after a receipt, while the third is behind.
- **Cause:** A receipt used to wait for its chain, so that chain knew every signed promise, and objected. Now legs gather for 25 ms after the
  receipt, and the gateways are no witnesses any more. So only the anchors know such a promise. Any anchor that survives still shows the
  loss, and so does any chain that has got a later leg. The case lies within the words of G35's limit, but release 5 noticed it.
- **Fix:** If most voters have lost their anchors, no election is won until the operator waives those or overrides. Settlement notes that a log
  is in use before its first promise, so that only a new log is exempt. [lost-anchors.md](../lost-anchors.md) has the options.
- **Cost:** One command after the loss of most anchors, also if nothing else was lost. A new network serves one commit of settlement later.
- **Test:** `TestSequencersThatHaveLostAnUndeliveredPromiseWithTheirAnchorsStayDown`,
  `TestSequencersThatHaveLostTheFirstPromiseAndAllElseDoNotPassForNewOnes`, and
  `TestOneFullCopyServesAloneIfMostAnchorsAreKeptAndOtherwiseWithAWaiver`.
