# 43. Some floods cost their sender little, and slow others

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **Known issue:** Some floods slow other clients at little cost (G44).
- **How it showed:** The documents listed six: resent wallet transactions, large requests that the book refuses, old
  repeats, TLS key updates, readers of whole blocks, and memory beyond `memory_mib`. G44 names them as its limit.
- **Cause:** Each is work that is charged to its client at less than it costs. A refused request pays no fee, and takes
  the log's capacity like any other. Readers of whole blocks could take all 256 of a gateway's places for reads at a
  chain, and hold each while the chain rendered other blocks.
- **Fix:** Four of the six are fixed. The other two still cost others time, and were not measured again on a running
  network.
  - *Whole blocks: fixed.* One address could hold up every wallet's reads. Such reads now have a queue of their own, and
    take at most an eighth of the places. Beside five readers of a block of 1 MB, on a network that shared three cores,
    the median of `eth_gasPrice` fell from 47 and 70 ms to 22 and 23 ms. The case that took 2.8 s was not rebuilt.
  - *Refused large requests.* Other clients were not refused, and waited about 70 ms. At the public 500 units a second,
    filling the log takes over a hundred addresses. Keeping refusals out of the log would need the leader to decide
    before it replicates, and charging for them would need accounts for clients. Both are new designs. Such a
    flood now [queues at its gateway](../standing-queue.md), where other clients overtake it. A refused request
    of 8 KiB or more costs five times its units, so the flood needs five times the addresses. That leaves out
    refusals for price or capacity, which honest clients get too (bug 2050).
  - *Resent wallet transactions: fixed.* Two addresses and a slow chain, or slow oracles, could fill the 4,096 places in
    which resends wait, and others' resends then got `outcome_unknown`. There are now 8,192, and a client must leave as
    many free as it holds.
  - *Old repeats.* The leader counts each client's repeats in its queue. Once that takes 4 s, it declines those of heavy
    clients, and a full queue has an eighth more room for light ones. A light client still waits for those 4 s.
  - *TLS key updates: fixed.* Records are counted beneath TLS, and those that gave no data are charged to their
    connection and address.
  - *Memory: fixed,* as [bug 1574](1574-memorymib-does-not-bound-what-clients-hold.md).
- **Cost:** A gateway relays at most 32 reads of whole blocks to a chain at once. Where several clients have many
  repeats, theirs are declined after 4 s instead of 4.5 s.
- **Test:** `TestReadersOfWholeBlocksHoldUpNoCheapRead`, `TestAFloodOfResendsLeavesRoomForAnotherClientsResend`,
  `TestAFloodOfOldRepeatsLeavesRoomForAnotherClientsRepeat`, `TestKeyUpdatesAreChargedToTheirConnection` and
  `TestALargeRequestThatTheBookRefusesCostsItsClientMore`. `TestAFloodOfRefusedRequestsDelaysNobody` is expected to fail.
- **What remains:** Floods of refused large requests or of old requests can slow other clients, and pay no fee.
