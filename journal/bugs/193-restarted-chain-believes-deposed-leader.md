# 193. A restarted chain takes back blocks that it has shown, if it hears only a deposed settlement leader

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `eth_blockNumber` and a sender's nonce went back, at `latest` and at `finalized`.
- **Cause:** After a start, the chain learns from one settlement status which blocks it may show. A leader that has been
  replaced, and does not know it yet, sends an old one.
- **Fix:** A chain answers no read, and is not ready, until the last block that was due at its start is final. No
  earlier process can have shown a later one, whatever the disk holds.
- **Cost:** After a start, reads resume up to about a settlement block later. Seals and promises do not wait.
- **Test:** `TestARestartedChainDoesNotAnswerFromADeposedLeadersStatus`, which fails without the fix. The tester's
  script now passes.
