# 405. While one chain is silent, its polls cost their address its WebSockets to other chains

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With Ferrow paused, 25 reads of its receipts a second made the gateway close all ten of the same
  address's subscriptions to Quay within 5 s. With Ferrow killed, they stayed open.
- **Cause:** Since the fix of bug 402, a poll spares WebSockets only once an attempt has failed. At a silent chain that
  takes 5 s, and the address's 100 connections are full sooner. So bug 392 is back for this case.
- **Fix:** Any read that the chain has left unanswered for a tenth of its timeout, which is 500 ms, spares WebSockets
  too. The age of the whole poll would not do: a look-up of a promised transaction waits for its block with no fault,
  and would bring bug 402 back. A second tester found that the reads which a resend makes were left out: at 40 to 60
  payments a second, each sent again every 3 s, all ten WebSockets were closed. They now take the same path. A chain
  whose disk stalls answers each read at once, so the calls that wait for its legs or for a block were left out too.
  They now count after 500 ms, but for a block only from its seal. That covers resends, look-ups by hash and
  `eth_sendRawTransactionSync`.
- **The rest:** In the first 500 ms a silent chain looks like a healthy one. So an address's WebSockets are also spared while
  it has more HTTP calls under way than WebSockets. An address with over 50 can still lose the excess in that time.
- **Cost:** A chain that takes over 500 ms for a read, for its legs or to show a sealed block counts as being in an
  outage, with the cost of bug 392.
- **Test:** `TestAPollOfASilentChainCostsNoWebSocketItsConnection`,
  `TestAResendToASilentChainCostsNoWebSocketItsConnection` and
  `TestASendToAStalledChainCostsNoWebSocketItsConnection`, which fail without the fix. The testers' scripts now
  pass. `TestTheFirstPollsOfASilentChainCostNoWebSocketItsConnection` checks the rest.
