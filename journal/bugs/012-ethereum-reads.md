# 12. Ethereum reads that are wrong or fail

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A promised transaction was "not found" until its seal. Accounts could not be read by block hash.
  `earliest` had two meanings. `eth_estimateGas` ignored funds. `eth_call`, `eth_getCode` and `eth_getLogs` accepted
  nonsense. There was no `eth_subscribe`, so ethers' `tx.wait()` on a WebSocket ended the process. A block's hash is not
  the hash of the header shown.
- **Cause:** Each method resolved its block in its own way, and three were constants. The gateway relayed
  `eth_getTransactionByHash` without asking whether there was a promise.
- **Fix:** One function resolves tags, numbers and hashes for every method. Trials check the sender's balance, and all
  parameters are decoded. The gateway serves `eth_subscribe`. For a promised transaction, `eth_getTransactionByHash`
  waits for the block: serving it earlier would end its privacy, because the record publishes its hash before the seal.
  A bundle's leg is found by asking the chain (`keelhaul_getLegBlock`). Before it says null, the gateway waits until the
  chain has every leg that is promised (see bug 249). A block's hash is now that of the Ethereum header that is shown,
  in the record too. That header's `mixHash` is the former hash, so the new one covers all that the former did. The
  genesis field `ethereumHashes` says so. A network from before that field cannot change its hashes (G35), so its genesis
  is refused.
- **Cost:** A lookup by hash that the chain cannot answer costs three more calls to the chain, one query to the leader,
  and the wait for a heartbeat. A chain keeps a set of its open legs, and about 35 more bytes for each block. A trial
  with a value or a price reads the sender's account. A reader of the record that computes the hashes of a new network's
  rollup blocks must use the new definition.
- **Test:** `TestAPromisedTransactionIsNotDenied`, `TestASubscriberGetsEveryNewHeadInOrder`,
  `TestAnAccountCanBeReadByBlockHash`, `TestEarliestIsOneBlockForEveryMethod`, `TestATrialNeedsTheFunds`,
  `TestAPromisedLegOfABundleIsNotDenied`, `TestALegOnItsWayToTheChainIsNotDenied`,
  `TestABlocksHashIsThatOfTheHeaderShown` and
  `TestMethodsWithConstantAnswersRefuseNonsense`, which fail without the fix. `TestUsers` now has ethers wait on a
  WebSocket.
