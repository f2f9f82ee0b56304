# 191. While settlement is down, polls for receipts keep every other read of a chain waiting

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With settlement paused and 2,000 wallets polling for a receipt, another client's `eth_getBalance`
  was slow or failed.
- **Cause:** Each read of a block that was sealed and not shown waited for 1 s, and held one of the gateway's 256
  connections to the chain meanwhile.
- **Fix:** At most 64 reads wait that long. The others wait 200 ms, which covers the next settlement status, and not at
  all once a block has waited for a whole slot.
- **Cost:** none
- **Test:** `TestFewReadsWaitWhileSettlementIsDown`, which fails without the limit. The tester's script now passes.
