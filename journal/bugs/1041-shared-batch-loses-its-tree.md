# 1041. Under heavy load, a gateway drops the receipts of requests that have waited

- **State:** fixed
- **Found by:** an independent review, before any release had it
- **How it showed:** Transactions wait in the book at two gateways, and one entry ends both waits. If the leader omits
  trees, both gateways drop the answer, and the wallets get `outcome_unknown` for transactions that are promised.
- **Cause:** Those promises form one batch. The code took a batch to have at most as many promises as its answer has outcomes.
- **Fix:** The leader sends the hashes of all the batch's other promises.
- **Test:** `TestAGatewayRestoresOmittedTreesOrDropsTheAnswer`, which fails without the fix. The simulation's wallets now
  send nonces out of order through several gateways.
