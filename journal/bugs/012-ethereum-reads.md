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
  The block's hash is not fixed, and was not attempted. The record defines that hash as the Keccak of a header of six
  fields, and a chain must show the record's hash (G35), while Ethereum hashes sixteen other fields. A fix has to put
  Ethereum's header into the public record, and so breaks every third party's reader.
- **Cost:** A lookup by hash that the chain cannot answer costs one query to the leader. A trial with a value or a price
  reads the sender's account.
- **Test:** `TestAPromisedTransactionIsNotDenied`, `TestASubscriberGetsEveryNewHeadInOrder`,
  `TestAnAccountCanBeReadByBlockHash`, `TestEarliestIsOneBlockForEveryMethod`, `TestATrialNeedsTheFunds` and
  `TestMethodsWithConstantAnswersRefuseNonsense`, which fail without the fix. `TestUsers` now has ethers wait on a
  WebSocket. `TestABlocksHashIsThatOfTheHeaderShown` is expected to fail.
- **Known issue:** A block's `hash` is that of its header in the record. A client that computes the hash from Ethereum's
  header fields, as go-ethereum's `Header.Hash` does, gets another value, by which the block is not found.
  `eth_getTransactionByHash` is null for a leg of a bundle until its block is shown.
