# 423. When only the leader's link to a chain is reset, that chain's requests get `chain_lagging` for a moment

- **State:** open
- **Found by:** an independent tester, as a lead
- **How it showed:** A tenth of the packets between the leader and the chains were answered with a reset, for 4 s. The
  chains were healthy, and the followers reached them, but 246 requests got `chain_lagging`. No promise broke. With all
  those packets reset, none was refused.
- **Cause:** The leader stops selling a chain's blocks when that chain's connection closes, until some replica has an
  answer to a ping that was sent later. That takes a heartbeat or two, after every reset.
- **Fix:** None. A closed connection is the first sign of a chain's death too, and selling on would let a watcher buy
  promises that must break, which the documented limits on a watcher's gains rule out. To hold only that chain's requests
  would let a sender's later ones overtake them (G12). We tried holding all proposals for up to 100 ms, until a replica
  has heard from the chain. In one run each on real processes, the resets then cost no `chain_lagging` instead of 21, but
  a chain's death stopped the receipts of every chain for 106 ms. One chain's fault must not affect the others (G26), and
  the refusal reserves nothing, so that was dropped.
- **Cost:** none
- **Test:** `TestAResetOfTheLeadersLinkAloneClosesNoChain`, which is expected to fail.
- **Known issue:** Each time that the leader's connection to a healthy chain is reset, that chain's requests get
  `chain_lagging` until a sequencer has heard from it again, normally within 100 ms. Send them again.
