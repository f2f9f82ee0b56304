# 12. Ethereum reads that are wrong or fail

- **State:** partly fixed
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
  chain has every leg that is promised (see bug 249). A block is also found by the hash that go-ethereum computes from
  the header shown. But the two hashes cannot be made equal. The record defines a block's hash as the Keccak of six
  fields, and Ethereum hashes sixteen others, so one value for both would be a collision of Keccak. Changing the
  record's definition breaks every third party's reader, and showing another hash than the record's changes blocks that
  have been shown (G35), and the `parentHash` of each.
- **Cost:** A lookup by hash that the chain cannot answer costs three more calls to the chain, one query to the leader,
  and the wait for a heartbeat. A chain keeps a set of its open legs, and about 35 more bytes for each block. A trial
  with a value or a price reads the sender's account.
- **Test:** `TestAPromisedTransactionIsNotDenied`, `TestASubscriberGetsEveryNewHeadInOrder`,
  `TestAnAccountCanBeReadByBlockHash`, `TestEarliestIsOneBlockForEveryMethod`, `TestATrialNeedsTheFunds`,
  `TestAPromisedLegOfABundleIsNotDenied`, `TestALegOnItsWayToTheChainIsNotDenied`,
  `TestABlockIsFoundByTheHashThatGoEthereumComputes` and `TestMethodsWithConstantAnswersRefuseNonsense`, which fail
  without the fix. `TestUsers` now has ethers wait on a WebSocket. `TestABlocksHashIsThatOfTheHeaderShown` is expected
  to fail.
- **Known issue:** A block's `hash` is that of its header in the record. A client that computes the hash from Ethereum's
  header fields, as go-ethereum's `Header.Hash` does, gets another value. The block is found by either, but receipts and
  `parentHash` have the first.
