# 5,000 token transfers a second, with default settings

**Problem.** The engine could do 7,000 a second, but the book sold 1,500: a block had 150 million gas, and only 340 million could be not final. At 5,000 a
second the results' p99 was 62 to 89 ms, and a seal took 1.3 to 1.5 s of the 1.7 s after which results wait.

## The bound on gas

The bound keeps the slowest contracts from making a chain miss its deadlines. Transfers are 40 times as fast, but the book cannot tell them apart.

| option | why not |
| --- | --- |
| Price the slow precompiles and opcodes | The book sees no code, and plain loops are not ten times as fast. |
| The leader closes a chain that reports a backlog | One entry can sell several blocks before any report. |
| **The chain reports what it has executed, and the block window carries that** | It was chosen. |

- Only legs with a *certain* result count. A leg that has run on a forecast could be quick then, and slow on its parent's true hash.
- An executed leg still counts with an eighth, for its seal. We estimate 125 million gas a second for a seal of nothing but writes, and did not measure that.
- Of two nodes the slower counts, since the other may die.
- The rule for sealing stopped waiting earlier by the block's whole gas. With 530 million that is the whole grace period, so every failover would have sealed a
  short block. It now counts the same gas as the book.

10,000 transfers reserve 530 million gas, so a block now sells 700 million. The old most, 500, let fillers take as much again. That can happen only under a hostile sequencer,
so the chain now stops taking positions at Ethereum's limits instead.

## The seal

The engine alone, by `BenchmarkTokenTransfers/5000` on four cores. The variants of a row group ran side by side, once, on a machine that others were using. So only the differences within a group mean anything.

| group | variant | result, p99 | seal, p50 |
| --- | --- | --- | --- |
| 1 | Without the index of logs | 42 ms | 1,316 ms |
| 1 | And four times the garbage between collections | 29 ms | 1,280 ms |
| 1 | Eight threads for Go instead | 46 ms | 1,375 ms |
| 2 | As the first | 82 ms | 1,759 ms |
| 2 | The flat state has 4 layers, and not 128 | 217 ms | 1,635 ms |
| 2 | That, and the seal writes its own nodes | 303 ms | 1,099 ms |
| 2 | That, and more garbage | 213 ms | 1,026 ms |
| 3, on a swamped machine | As the first | 1,055 ms | 2,907 ms |
| 3 | **Its own nodes, more garbage, and no layer** | 499 and 589 ms | 1,847 and 2,258 ms |
| 4, on a swamped machine | As the first | 767 ms | 2,026 ms |
| 4 | As chosen | 1,584 ms | 2,737 ms |
| 5, on a busy machine | As the first | 204 and 107 ms | 1,889 and 1,711 ms |
| 5 | As chosen | **44 and 62 ms** | **1,122 and 1,206 ms** |

Fewer layers made the tail worse, which showed a trap. The library locks its lowest layer while it writes that to disk, and every read that gets there waits. With 128 layers that
begins only after four minutes, which no benchmark had lasted. So the flat state now has no layers. While it is written, a reader finds it stale, and turns to the tries.

**Swaps**, by `BenchmarkSwaps` beside group 4: 2,500 a second had a median of 6 ms. At 4,000 the executor fell behind, and did 3,700. Its one core is the limit there.

## On a network

The first benchmark of `workloads/results.json` was lost to [bug 3000](bugs/3000-a-leg-without-funds-holds-up-its-sender.md): over 1% of its requests were refused, which leaves no p99.
It carried 4,940 to 4,970 transfers a second, and broke no promise. In the runs that count, the results' median was 9.8 and 9.8 ms before the seal's change, and 9.4 and 13.0 ms after it, beside
5.2 to 7.6 ms for promises. The workload now has no overspending.
