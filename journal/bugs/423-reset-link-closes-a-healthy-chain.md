# 423. When only the leader's link to a chain is reset, that chain's requests get `chain_lagging` for a moment

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** A tenth of the packets between the leader and the chains were answered with a reset, for 4 s. The
  chains were healthy, and the followers reached them, but 246 requests got `chain_lagging`. No promise broke. With all
  those packets reset, none was refused.
- **Cause:** The leader stops selling a chain's blocks when that chain's connection closes, until some replica has an
  answer to a ping that was sent later. That takes a heartbeat or two, after every reset.
- **Fix:** A follower reports a chain's closed connection at once. The leader goes on selling while the followers that
  have reported in the last 100 ms all still have theirs. An earlier trial held all proposals until a replica had heard
  from the chain, but a chain's death then stopped every chain for 106 ms.
- **Cost:** A chain that dies goes off sale one message later. If a follower's link is reset in the same moment as the
  leader's, the chain still closes until a sequencer has heard from it.
- **Test:** `TestAResetOfTheLeadersLinkAloneClosesNoChain`, `TestAChainThatDiesIsClosedAsSoonAsTheFollowersSeeIt` and
  `TestAReportThatWaitedThroughAPauseKeepsNoChainOpen`.
