# `mustSucceed`: the gateway tries, and the book checks that the trial still holds

**Problem.** A promise names a place, and not a result. Beside a rival, over half of all two-leg swaps filled on one side only, and counted as honored.

**Choice.** The gateway runs the legs on each chain's promised state, with `eth_callBundle`. The request carries where that state ended, and the block in which
the legs ran. The book refuses it as `contended` if its block differs, or a watched leg has come since, and the gateway tries again. The book executes nothing, keeps
nothing, and looks at no more than 256 legs and 32 KiB for a chain. A request without the option costs it one test of a pointer.

True atomicity needs a lock on the chains, or a vote of their engines, and either makes others wait. No oracle can check a trial, so no penalty covers it.

[one-record-for-each-request.md](one-record-for-each-request.md) says how such a request waits, and how it is shed.

## Decisions within that

- **A failed trial goes to the book too.** A repeat's trial fails, since its nonce is spent, and it must still get its promise (G6). A gap in the nonces or a low price is a better
  reason than `would_revert`. Asking only for an earlier receipt would have needed those rules a second time.
- **A first trial asks no leader.** The book checks a success anyway. Only a failure is tried again on a state that has every promised leg.
- **Later requests of the sender wait at the gateway** (G12). The book's waiting room could not hold them, since it has not seen the request that they follow. A connection's requests
  pay for that only while it has one under trial. So 100 such requests of one sender take 270 to 410 ms, one after another, where 100 plain ones take 19.
- **Bound legs do not commit to it.** That would change the bundle's hash in both clients, the contract and the record's splits. The manual says what follows.
- **Trials of up to 2 million gas have a queue of their own** at the chain's node. Otherwise a stranger's slow `eth_call`s could make every request `unavailable`.

## What to watch

[swap.ts](../sdk/examples/swap.ts) sends a swap to Uniswap v2 on two chains, with 0.1% of slippage. Within 20 ms before or after, a rival moves one pool by 2%, through the same
router or its own. Others send plain payments to both chains. Each figure is of 200 swaps, in one run, at the lowest priority on a machine with a load of 50 to 175. Without the option, 104
to 120 filled on one side, in each of 18 runs. With `"exact"`, none did.

| what the trials of `true` watched | others' legs a second | same router: one side, both | own router: one side, both |
| --- | --- | --- | --- |
| All, all, the recipients, none | 0 | 0, 85 | 1, 64 |
| | 100 | 0, 68 | 1, 60 |
| | 900 | 0, 27 | 9, 37 |
| The same, but a busy chain skips the first two, and a later trial asks the leader | 0 | 0, 85 | 0, 72 |
| | 100 | 0, 53 | 1, 62 |
| | 900 | 0, 91 | **14**, 94 |
| **With a trial that watches the contracts, before that of the recipients** | 0 | 0, 78 | 0, 81 |
| | 100 | 0, 52 | 0, 45 |
| | 900 | 0, 85 | 0, 71 |
| `"exact"` | 0 | 0, 74 | 0, 72 |
| | 100 | 0, 47 | 0, 48 |
| | 900 | 0, 6 | 0, 4 |

The last design sees this rival because its data names the pool's tokens. **A rival whose contract has the pool built in is not seen on a busy chain.** The 14 of 200 stand for that
case, and miss the target of 5%. So does any rival if the router itself is busy, which was not measured. Only `"exact"`, or a shorter time from trial to promise, helps there.

## What failed, and wrong guesses

- The first version never went below watching the recipients, as the plan was. At 900 legs a second for one token, 95 of 100 requests for it were `contended`.
- We thought that a retry costs only time. In a race it costs the fill: the rival gets there first, and at 900 legs a second both legs filled in 14 to 19% of the swaps, in place of 45%.
- On an idle chain, one swap filled on one side. Probably both of its first trials ran before the rival's leg had reached the engine. So a later trial now waits for every promised leg.

## Time

From the call of the Go client's `Send`, p50 and p99 in ms, on 18 cores of a machine that others were using. The first run had the first design, and the second the last.

| request | first run | second run |
| --- | --- | --- |
| 1 leg, without the option | 2.2, 15 | 1.9, 2.8 |
| 1 leg | 4.0, 8.3 | 3.4, 5.5 |
| 16 legs, without the option | 3.2, 4.1 | 3.9, 7.3 |
| 16 legs | 8.6, 11 | 9.8, 13 |
| 100 kB of data | 18, 36 | 24, 45 |
| `would_revert` | 5.4, 7.9 | 5.8, 11 |
| Beside 900 legs a second for another recipient | 7.8, 10 | 4.2, 9.3 |
| Beside 900 for the same | 95% `contended` | 11, 17 |

At the median, with and without the option, the TypeScript client took 10.6 and 11.4 ms for 1 leg, and 38 and 29 for 16. `keelhaul send` took 43 and 38 ms.
