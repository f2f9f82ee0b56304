# 3000. On a busy EVM chain, a leg without funds holds up its sender's next requests

- **State:** fixed
- **Found by:** a workload of 5,000 token transfers a second
- **How it showed:** With 0.2% of overspending, as in `workloads/evm.json`, 1,500 to 3,200 of 960,000 requests were `unavailable`, and their senders' next ones `nonce_too_high`.
- **Cause:** Any contract in a sealed block may have paid the sender, so the request waited until that block was final. The book could not tell which had.
- **Fix:** The leader's pings name the senders that wait, the chain answers with what its sealed blocks have credited to each, and the answer goes
  into the log with the chain's window. A sender whose credits do not cover its shortfall is refused then. No promise rests on the answer, so a chain that
  lies, or does not answer, only causes refusals on itself, or the old wait.
- **Measured:** The EVM chain of `workloads/evm.json` alone took 1,500 requests a second for 30 s, on four shared cores. In three alternating pairs of runs, the p99.9 of the gateway's wait
  for the leader fell from 896, 976 and 1,265 ms to 258, 291 and 315. Every audit was clean. The run with 5,000 a second was not repeated.
- **Weighed:** One flag or one bound for each block would need no question, but says nothing on a chain where some contract pays ether in every block. A list of all
  who were paid would put thousands of addresses into the log. If any later request overtook the one that waits, a leg that a contract has really funded would lose its turn.
- **Cost:** The refusal still takes a ping, a review of the waiting room and a round trip to settlement. A request that arrives in the 250 ms before a seal waits for that seal.
  While senders wait, each of the leader's pings has the chain scan the credits of the blocks that are not final. Only 64 senders are asked about at a time.
- **Test:** `TestOnlyASenderThatAContractHasPaidWaitsForFinality`, `TestASenderThatNoContractHasPaidIsRefusedBeforeTheBlocksAreFinal`,
  `TestAReportThatLeavesOutABlockEndsNoWait` and `TestAChainSumsTheCreditsOfTheSealedBlocksThatAreNotFinal`.
