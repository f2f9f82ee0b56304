# 1363. `remove-chain` called the pending payouts of a chain that was down lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It asked for `--abandon 5`, and the 5 ether were then returned.
- **Cause:** An upper bound for the follower's balances served as the loss too.
- **Fix:** Without a follower, the loss is the supply alone.
- **Cost:** None.
- **Test:** `TestAChainThatIsDownLosesNoPendingPayout`
