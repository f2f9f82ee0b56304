# 4819. After `leave`, stock geth panics as it stops, and loses transactions

- **State:** fixed
- **Found by:** an independent check of [4814](4814-a-joined-chains-numbers-start-again.md)
- **How it showed:** A chain left from a recent copy of its state, or soon after it had joined with its numbers. The printed geth gave a receipt, panicked at SIGTERM, and lacked that
  transaction after its restart. Beyond block 2,350,000 it also logged two warnings for each missing block.
- **Cause:** As it stops, geth reads the block 127 before its head, and a copy has only the headers of those. And by default it takes old blocks out of its index of transactions.
- **Fix:** `leave` adds empty blocks until 127 whole ones precede the head, where it had added up to 31. The printed command has `--history.transactions 0`.
- **Cost:** Such a chain's number and time jump by up to 127 blocks and seconds.
- **Test:** `TestAJoinedChainCountsOnFromItsOldNumber` and the other tests of leaving, in which geth must now stop without a panic.
