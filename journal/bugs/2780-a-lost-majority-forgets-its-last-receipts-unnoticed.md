# 2780. The loss of most sequencers' machines can go unnoticed, since their last receipts have no witness

- **State:** open
- **Found by:** the simulation of the cores, in a world without anchors, and an independent check of the changed tests
- **Kind:** wrong answer
- **Known issue:** If most sequencers lose both their disks and their anchors at once, and the others lack a promise of the last 25 ms,
  they elect a leader without an override. It gives that sequence number again, and the two receipts slash the bond (G4, G35, G38).
- **How it showed:** One seed of a disaster gave sequence number 92 twice, 20 ms before the operator's override. Later changes moved the
  seeds. The scripted test replaces the leader and one follower by empty machines just after a receipt, while the third is behind.
- **Cause:** A receipt used to wait for its chain, so that chain knew every signed promise, and objected. Now legs gather for 25 ms after the
  receipt, and the gateways are no witnesses any more. So only the anchors know such a promise. Any anchor that survives still shows the
  loss, and so does any chain that has got a later leg. The case lies within the words of G35's limit, but release 5 noticed it.
- **Fix:** None yet. A gateway could keep the highest receipt that it has passed on, which is its own proof, and object with it. Or a
  unanimous election in which most voters are blank could always need the override, which costs the restart from one full copy (G22).
- **Cost:** none
- **Test:** `TestSequencersThatHaveLostAnUndeliveredPromiseWithTheirAnchorsStayDown` is expected to fail. Its twin for a delivered promise passes.
