# Agreeing with Ethereum's specification

## The problem

An independent review compared 818bb0a with ethereum/execution-apis. 63 of 81 answers fitted the schemas, and 97 of 133
recorded tests passed. MetaMask names a block up to 20 s old, and got `pruned` for a balance. A trial approved
transactions that a send refuses, because it had a second, shorter list of checks.

## How it was measured

A script, which is not in the repository, made 519 calls, valid and invalid, at `keelhaul up` and at `geth --dev` 1.17.10.
It checked each result against the schemas of execution-apis at 074c220c. It also replayed the first exchange of each
recorded test of the read methods that 818bb0a serves, with their hashes, block numbers and fees mapped to our chain. A test
passes with the same kind of answer (a valid result, null or an error), and the code -32602 where it has that. 24 tests
need an EVM, blobs, EIP-7702 or an earlier fork, and were left out, as were those of `eth_sendRawTransaction`. An empty
list fits both branches of the schema `FilterResults`, so its `oneOf` was read as `anyOf`.

| | 818bb0a | now |
| --- | --- | --- |
| Results that fit their schema | 317 of 353 | 234 of 234 |
| Recorded tests | 96 of 131 | 131 of 131 |
| Calls with the same kind of answer as geth | 375 of 519 | 503 of 519 |

There are fewer results now, because more of the invalid calls are refused. In the last 16 calls geth fails and we answer:
7 for a state that it had pruned, 4 filters at `safe` or `finalized`, null percentiles, and 4 trials with a price of zero or
a tip alone.

## What still differs, on purpose

- **The rewards of `eth_feeHistory`** up to `latest` or `pending` are the tip that is needed now, and not percentiles of the tips paid. Here a high tip
  buys a penalty: a cover of 1 ether on a transfer takes 4,762 gwei a gas. On a quiet chain, wallets would copy that.
- **`eth_estimateGas` without a block** uses `pending`, where geth uses `latest`. The specification names no default.
- **A trial ignores its nonce**, as geth does. A wallet that estimates a repeat must not hear "nonce too low".
- **`eth_subscribe("transactionReceipts")`** is refused. A full block's receipts are far over a subscription's memory.

## Accounts 128 blocks back

The busiest chain has about 31,200 legs in a block at 40,000 requests a second, so 128 blocks hold 4 million.

| option | memory | a read | after a restart |
| --- | --- | --- | --- |
| Keep 128 blocks' transfers and hashes in memory (not built) | 400 MiB, computed | scans 4 million transfers | lost, or a longer replay |
| Undo from the log, with no index (not built) | none | reads the whole 128 blocks | works |
| **Undo from the log, with an index built on demand** | 42 MiB, and none until someone asks | 0.7 ms | works |

The index has 8 bytes for each sender and recipient. That alone would make a read of a busy pool fetch most of the log, so
an address with over 7 legs in a block has their sum instead. The numbers are from `BenchmarkAnAccount128BlocksBack`, on
three busy cores. **The first read, which builds all 128 indexes, took 4.5 s**, close to a gateway's limit of 5 s. What is
built is kept, so a second try succeeds. Building at each seal would end that, at about 35 ms a block on every busy
chain, whether or not anyone reads. It was not tried on a running network at full load.
