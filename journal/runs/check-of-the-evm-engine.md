# A check of the EVM engine

An independent check of [the engine](../evm-engine.md), of `pending` and of early results found five bugs. Four are fixed, and one partly. No sealed block
was wrong, and no state was lost. All runs used real processes, on a machine that was heavily loaded by others, so no time here is a benchmark.

## The method

Sixteen senders ran random programs in one contract's storage, at about 100 to 250 legs a second. The programs mixed balances of those that each block pays,
code hashes, the block's context, `BLOCKHASH`, both system contracts, storage, `CREATE2`, `SELFDESTRUCT`, payments and logs into a hash, and logged it.
About a fifth failed, by a revert, an invalid opcode or a lack of gas. The ledger paid out to a watched address about once a second.

Three more senders counted in a contract. After each receipt they read their count at a random gateway: from storage, by a call at the early URL, or from the pending logs.
At the end, each result was compared with the chain's receipt, each leg with its place, and stock geth imported every public block.

| run | results compared | wrong |
| --- | --- | --- |
| No fault | 3,924 | 0 |
| A lone node: kills, power cuts, pauses, empty and old disks of node or engine, a lag, a failover | 7,806 | 0 |
| With a standby: kills, a power cut, pauses, empty disks, a lag, a failover | 13,251 | 0 |
| Full blocks of 30 million gas, with faults, also of settlement. Nine of ten results were null, as legs spilled. | 231 | 0 |
| A chain of 3f7daad9, then its geth killed under load and replaced by the engine, then all nodes new | 2,299 | 0 |
| A lone node, struck 20 to 170 ms before a seal, in two runs | 11,482 and 12,371 | **14 and 19** |
| With a standby, struck at those moments | 11,396 | 0 |
| The second of those two runs, with the fix | 12,918 | 0 |
| After all fixes, three runs of 110 s with such faults, one of them with a standby | 32,387 | 0 |

In no run did a leg miss its place, was a read at `pending` stale, or did stock geth reject a block. The last three runs had 5,379 such reads.
Faults at random moments had not found bug 2804: it needs the short time in which a block's legs run on an unsealed parent.

## What was found

| bug | what | state |
| --- | --- | --- |
| [2804](../bugs/2804-a-restart-puts-off-a-payout-that-results-have-seen.md) | Early results were wrong after a restart just before a seal. | fixed |
| [2803](../bugs/2803-a-missing-account-makes-a-contract-very-slow.md) | A loop on a deleted account was slow enough to earn a penalty. | fixed |
| [2801](../bugs/2801-an-access-list-at-pending-sees-no-block-hashes.md) | An access list at `pending` saw zeros for block hashes. | fixed |
| [2802](../bugs/2802-open-blocks-outlive-a-block-that-is-made-anew.md) | Open blocks could outlive a block that was made anew. | fixed |
| [2800](../bugs/2800-slow-contracts-delay-a-new-senders-promise.md) | Slow contracts delayed a new sender's promise by 4.6 s. It now takes 16 ms. | A wallet still waits. |

## What else held

- At the early URL, viem over HTTP and WebSocket made 120 dependent calls, and ethers 40. Each had an early receipt with the right log. Those of viem
  equalled the final ones, and a wait for two confirmations gave the true hash. ethers rejects pending logs for their null `blockHash`, which the manual now says.
- On an idle chain, 40 reads with overrides and bad parameters gave the same at `pending` as at `latest`, but for three ranges of logs.
  A `fromBlock` beyond the head gives no logs there, and no error. `fromBlock: "pending"` alone is `malformed`.
- Behind slow contracts, a sender that had sent before got its promise in 12 ms.

## Not checked

Thousands of legs a second, very long logs, results through the SDK beyond the existing tests, void positions, a recovery, and two nodes of different releases
on one chain. The program of this check is not in the repository.
