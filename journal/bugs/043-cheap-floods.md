# 43. Some floods cost their sender little, and slow others

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed six: resent wallet transactions, large requests that the book refuses, old
  repeats, TLS key updates, readers of whole blocks, and memory beyond `memory_mib`. G44 names them as its limit.
- **Cause:** Each is work that is charged to its client at less than it costs. A refused request pays no fee, and takes
  the log's capacity like any other. Readers of whole blocks could take all 256 of a gateway's places for reads at a
  chain, and hold each while the chain rendered other blocks.
- **Fix:** Two of the six are fixed, one of which was a serious hole. The others cost time or a repeat, never a wrong
  answer or a broken promise, and G44 names them as its limit. They were not measured again on a running network.
  - *Whole blocks: fixed.* One address could hold up every wallet's reads. Such reads now have a queue of their own, and
    take at most an eighth of the places. Beside five readers of a block of 1 MB, on a network that shared three cores,
    the median of `eth_gasPrice` fell from 47 and 70 ms to 22 and 23 ms. The case that took 2.8 s was not rebuilt.
  - *Refused large requests.* Other clients were not refused, and waited about 70 ms. At the public 500 units a second,
    filling the log takes over a hundred addresses. Keeping refusals out of the log would need the leader to decide
    before it replicates, and charging for them would need accounts for clients. Both are new designs. Such a
    flood now [queues at its gateway](../standing-queue.md), where other clients overtake it.
  - *Resent wallet transactions: fixed.* Two addresses and a slow chain, or slow oracles, could fill the 4,096 places in
    which resends wait, and others' resends then got `outcome_unknown`. There are now 8,192, and a client must leave as
    many free as it holds.
  - *Old repeats.* New requests do not wait for them, and the queue holds ten seconds of full load. The leader does not
    know a request's client, so it cannot serve clients in turn without a new field in each request.
  - *TLS key updates.* Package tls handles them without telling its caller. Charging the connection for bytes that carry
    no data would not help much: an address has 100 connections, and each may have 20 MB a second parsed and refused.
    The remedy for both is to run a gateway's reading in turns, which is a new design of its hot path.
  - *Memory.* It is bounded, by `memory_mib`, 96 KiB for each connection, and garbage. Counting the 96 KiB too would let
    a client that holds memory shut out small calls, which they exist to prevent.
- **Cost:** A gateway relays at most 32 reads of whole blocks to a chain at once.
- **Test:** `TestReadersOfWholeBlocksHoldUpNoCheapRead` and `TestAFloodOfResendsLeavesRoomForAnotherClientsResend` fail
  without the fix. Expected to fail are `TestAFloodOfRefusedRequestsDelaysNobody`,
  `TestAFloodOfOldRepeatsLeavesRoomForAnotherClientsRepeat`, `TestKeyUpdatesAreChargedToTheirConnection` and
  `TestClientsHoldNoMoreMemoryThanTheSettingAllows`.
- **Known issue:** Floods of refused large requests, of old requests, or of TLS key updates can slow other clients at
  little cost, and a gateway can use almost three times its `memory_mib`.
