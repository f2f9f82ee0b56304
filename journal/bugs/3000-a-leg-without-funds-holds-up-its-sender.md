# 3000. On a busy EVM chain, a leg without funds holds up its sender's next requests

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** On an EVM chain with contracts in every block, a request that its sender cannot pay for waits up to about 3 s for its refusal. The sender's later requests
  wait behind it, and those that allow only the next block get `unavailable`.
- **No test:** It shows as a share of a workload's requests.
- **Found by:** a workload of 5,000 token transfers a second
- **How it showed:** With 0.2% of overspending, as in `workloads/evm.json`, 1,500 to 3,200 of 960,000 requests were `unavailable`, and their senders' next ones `nonce_too_high`.
- **Cause:** Any contract in a sealed block may have paid the sender, so the request waits until that block is final. The book cannot tell which have.
- **Fix:** None was tried. A request with the same nonce and a higher fee already overtakes the one that waits. If any such request did, the first would get
  `nonce_too_low` in place of `insufficient_funds`, and a leg that a contract has really funded would lose its turn. The cure is for the book to learn
  a sealed block's credits before that is final.
- **Test:** None.
