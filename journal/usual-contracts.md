# The usual contracts, traces and estimates

**Problem.** Multicall3's deployment has no chain ID, so nobody could put it at its address, and viem's `multicall` failed. No method said why a leg had
reverted. Keelhaul's clients refused a call without gas, and sent ether to a contract with 21,000, which reverted and counted as honored.

## Contracts in block 0

Admitting transactions without a chain ID would have needed a chain in every request, and a rule against replays between chains. So new chains begin with the
accounts in `internal/core/evm/usual.json`. The flag that gives the vault its code gives these too, since both begin with release 6.

Each account is what its maker's deployment left on a local node with chain ID 1. Each address follows from the code, which proves that it is the usual one.

| contract | source | proof |
| --- | --- | --- |
| Multicall3 | The signed transaction in the README of mds1/multicall3, which has no package | Its sender and nonce give the address. |
| Safe's singleton factory | That for chain 1 in `@safe-global/safe-singleton-factory` 2.0.0 | The same. |
| EntryPoint 0.6, 0.7 and 0.8, with their sender creators | `@account-abstraction/contracts` of each version | CREATE2 with the published salt. |
| Permit2 | The compiled code in `test/utils/DeployPermit2.sol` of Uniswap/permit2, behind the constructor that solc 0.8.17 makes of its source | The same. |

Compiling Permit2 alone gave code of the right length with its functions in another order, and so another address. Permit2 and EntryPoint 0.8 cache a domain for
chain 1, and compute it anew on any other. Safe's own contracts are left out: they are about ten, and anyone can deploy them through its factory.

## geth's tools, for strangers

Relaying the library's methods would have been four lines. Reading them showed four holes, which `engine/execution/tools.go` closes.

- The call tracer copies each call's input. 3 million gas pass 500 kB about 18,000 times, which is 9 GB. It now stops keeping at 8 MiB.
- A trace stops at its deadline, but not when its context is canceled. A transaction's trace first runs the block before it, and nothing stops that.
- A stopped EVM returns success, and a trace never looks at its state's error, so a failed read is an empty account.
- A missing state is made again by executing old blocks.

A call that takes 700 ms of the engine took 110 ms if its client left the chain's port after 100. Through a gateway it took about 600, since that waits 500 ms for a client
that may have closed only its sending side.

## Estimates

| option | why not |
| --- | --- |
| `eth_estimateGas` for each call | An approval and a swap in one request, or in one batch, fail, since the first is not promised yet. |
| The gas that `eth_simulateV1` has used, and a margin | That is no limit: a contract may need more than it uses. |
| **One call for a batch, which estimates each call after those before it** | |

The margin is added in the engine, so both clients have the same. A payment without data only asks whether its recipient has code, and waits for no leg and no turn.
A replacement is not estimated, since `pending` may have its original, and `would_revert` would then hide that this has landed.

## Figures

p50 in ms over HTTP, for token transfers, on 18 cores of a machine that others were using, in two runs.

| call | small | large |
| --- | --- | --- |
| `eth_call`, at `latest`; at `pending` | 1.6, 1.8; 2.7, 3.4 | |
| `debug_traceCall`, at `latest`; at `pending` | 1.7, 1.8; 2.8, 3.8 | |
| `debug_traceTransaction`, first in its block; after about 2,000 | 2.5, 2.6 | 40, 51 |
| `eth_simulateV1` at `pending`, 1 call; 1,000 | 3.3, 4.5 | 121, 162 |
| `eth_callBundle` at `pending`, 1 transaction; 100 | 2.8, 3.5 | 18, 27 |
| `keelhaul_estimateCalls`, 1 call; 2,048 | 2.8, 3.2 | **1,531, 326** |
| The Go client's `Send` with an estimate, 1 leg; 16. Without, it takes 2 and 3.5. | 4.8, 4.5 | 8.7, 11 |

Estimating was the worst gap. The library copies its state for each run, so a batch took quadratic time, and a pipeline's largest would have run out of its 2 s. Between the two
runs, each estimate got an empty state above a layer with the earlier writes.
