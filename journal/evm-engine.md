# An engine of our own for EVM chains

**Problem.** An unmodified geth executed each block three times, and only after its seal: to build it, to import it, and to trace its
credits ([evm.md](evm.md)). So a promise took 5 ms, and a contract's result 1.4 s. `pending` was the latest state with a guessed balance:
a pool's price was stale 7 times of 7, and a wallet that estimated each call sent one in a slot (bug 2126).

**Choice.** `keelhaul-engine`, on go-ethereum's library, executes each leg once as it arrives. `pending` is the state after those legs,
and a result can come with the receipt. Its package comment, in `engine/execution`, has the invariants.

## Where to execute

A trial compared these on four cores of a busy machine, with transfers between 200,000 holders of a token.

| design | from a leg's arrival to its result | transfers a second |
| --- | --- | --- |
| geth builds, imports and traces | 1.2 to 2.2 s for a block of 2,800 | 1,450 and 2,150 |
| geth simulates the open block again for each leg | 2, 20, 200 and 550 ms at position 1, 100, 1,000 and 2,800 | quadratic |
| An EVM in the chain's node, which reads geth over its socket | p50 1.7 ms, p99 4.2 ms | 530 to 590, and geth's work stays |
| The library, in one stage | p99 147 ms at 1,400 a second, since a leg waits for its parent's root | 4,100 |
| **The library, in two stages** | p99 18 ms at 5,000 a second | 6,000, on the path scheme |

## Decisions within that

**A forecast is checked, and never trusted.** A block's first legs arrive 320 ms before its parent is sealed. They can see the parent's
payouts, fee shares and hash. The trial's advice was to run no leg before those are known, but `pending` needs every leg, also one for a
block that is 24 s ahead. So all legs run at once, on the node's forecast, and each open block notes what it has read from below.

- A seal carries the whole block, and takes the executor's writes only if all those reads hold in the true parent. So no fault of the
  feed, the forecast or a restart can make a wrong block. The check costs 16 µs a leg, most of it for reads that the writes need anyway.
- When the parent is sealed, the executor checks only the accounts and slots that the forecast has touched. Checking all reads would have
  stalled it for about 25 ms in each slot at 5,000 a second. That figure is computed, not measured.
- A *result* is held back until no forecast can change it: the parent's payments are announced and booked, and no leg up to it has read the
  parent's hash.

**Reads at `pending` run geth's own methods.** They are in an internal package, and wired to the miner. We could write seven methods again,
with their overrides, errors and limits, or give the module a path below go-ethereum's. Instead each read copies the library's service, and
sets its one private field by reflection. The engine does not start if that field changes.

**The port, the JWT and the Engine API stay**, against the trial's advice. With them, old units and commands work unchanged, a node of
release 5 works with the new engine, and missed blocks are imported by the library's own code, which checks them. The price is the order of
an upgrade: the engine first, which the documented loop already does. A new node with geth would need the tracing that we deleted.

**The hash scheme stays**, so directories carry on. It also avoids both traps that the trial met on the path scheme: a kill lost every
unflushed state, and a flush made open readers fail.

**One call at a time for results.** A call for each request would hold one of a gateway's few places for reads, for up to 250 ms behind a slow
contract. Results are looked up only through a receipt. A method that took any legs would let a stranger fill that call with legs that never come.

**An estimate still waits in one case.** If it passes only with ether that a promised contract pays, the book would refuse the send. The old
wait hid that, so deleting every wait would have broken a wallet that unwraps ether and spends it. The gateway now asks the book, and guesses nothing.

## Figures

**The engine alone**, by `BenchmarkTokenTransfers`: transfers between 200,000 holders, in 4 to 8 blocks of 2 s. The engine and its driver shared four
cores of a quiet AMD EPYC, and the rates ran side by side on one disk. Old and new took turns, three times. For geth, the same benchmark ran on
57d12d85, which drives geth as 3f7daad9 does, and a result counts once its block is executed.

| | geth | the engine |
| --- | --- | --- |
| Most transfers a second | 2,010; 1,887; 1,858 | **7,563; 6,974; 7,120** |
| At 1,000 a second, from arrival to result, p50 | 2,304; 2,340; 2,308 ms | 1.0; 1.1; 1.0 ms |
| The same, p99 | 3,288; 3,358; 3,306 ms | **8.4; 8.0; 7.4 ms** |
| A seal of those 2,000, p50 | 974; 1,043; 996 ms | 309; 356; 310 ms |
| At 5,000 a second, p50 | It falls behind. | 1.6; 1.6; 1.5 ms |
| The same, p99 | | **62; 89; 65 ms**, which misses the target of 50 |
| A seal of those 10,000, p50 | 4,667; 4,888; 4,870 ms | 1,257; 1,542; 1,420 ms |

The tail is probably the executor's wait for a core while a seal takes all four. With 16 threads for Go on the same cores it was 47, 60 and 63 ms. That is too
little to rely on, and on a busy machine 32 threads made it far worse, so the default stays. A seal at 5,000 a second is also close to the 1.7 s
beyond which the next results would be held back.

**On real networks**, on a machine that others were using, one run each. A client sent token transfers over HTTP at a fixed rate, first without
`result` and then with it. No result was null.

| network | receipt: p50, p99 | receipt with its result: p50, p99 |
| --- | --- | --- |
| 3f7daad9, idle | 8 ms | p50 1.4 s, from the block |
| `up --evm`, 1,000 a second between 2,000 holders | 1.7, 2.9 ms | 2.7, **15** ms |
| 5,000 a second between 10,000 holders, with the engine on four cores, 500 million gas and a grace period of 120 s | 2.0, 11 ms | 4.2, **51** ms |

The targets are 20 and 50 ms, beside 35,000 other requests, which these runs lacked. A call at `pending` took 3.0 ms at the median. While the engine was
paused for 1.5 s, every receipt came within 263 ms, with a null result. A directory of 3f7daad9 gave the same block and logs under the new engine,
and no promise broke in a kill of the engine or a power cut.

With 20 s of `workloads/evm.json`, geth of 3f7daad9 took 1.2 to 1.3 cores for the 1,000 transfers a second, and the engine 0.3 to 0.4. Both served
the load. The machine was too busy to compare the promises' latency.

| change, at 5,000 a second on four cores | gain | kept |
| --- | --- | --- |
| Close the library's pool, which recovered every sender again | 16% of the engine's processor time, by its profile | yes |
| Write trie nodes past the library's cache | A seal's p50 fell from 1,159 to 926 ms, and its worst stayed at 1.3 s. But it took 2.15 cores in place of 1.8. One run each. | no: "Write a block's trie nodes past the library's cache" was reverted in the next commit |

At that rate the executor takes a third of a core, or 70 µs a leg, so it alone could do 14,000 a second. The seal is the limit: 115 to 150 µs a leg of
elapsed time, nearly all in tries and the store. The index of logs takes 11% of the processor time.

## What failed, and wrong guesses

- We thought that the Engine API would go back to an earlier block as before. It does so only once it counts as synced, which the old seals
  had caused by the way. A test of `eth_syncing` found it.
- The first forecast of payments used a count of booked payouts that only a seal refreshed. A test of the outlook found it before any run.
- The first outlook had no bound. A standby that trails by a day would have built 43,000 blocks for each turn of its event loop.
- With the pool closed, the library's own stop waits for ever. The first way around that left the port open while the engine saved, so that a
  restart would have looked like a hang.

## Known costs

- Anyone can now read the effects of promised legs. Their order is fixed by then.
- The old trace missed one case: ether that an address gets, and burns by being created and destroyed in the same block. It counted as a credit.
  The engine counts none. Nobody has a key for such an address, but during an upgrade a chain's two nodes could disagree on that block.
- After a kill, the library builds its flat copy of the state anew, as geth did, and reads go through the tries meanwhile. The first call of the
  KZG precompile takes 2 s to load its tables.

## What is left

Pruning has since been built [in another way](evm-for-ever.md), and so has [the bound on gas](evm-5000.md).

| part | plan |
| --- | --- |
| **5,000 a second with the default grace period** | The book is now the limit, not the engine. A block sells at most 500 million gas, and only 340 million may be not final, while 5,000 transfers need 265 million a second. Those bounds assume three executions. `BenchmarkSlowContracts` now gives 23 million gas a second at worst, on a busy machine, where geth gave 10 to 18. That is not enough. So price the few slow precompiles and opcodes in the bound, or let gas that has been executed leave it: the chain can report that in its Pong. |
| 3. A stream of results | Built: see [results-stream.md](results-stream.md). The plan was this. `keelhaul_subscribe("results")`, from a cursor, over the one call that a gateway has. The gateway compares what it has sent with each shown block, and sends `removed`. Results further than one block ahead need the engine to work out fee shares itself. The checker should play an EVM chain, as `TestEarlyResultsAreTheFinalOnes` does by hand. |
| 4. `mustSucceed` | Built: see [must-succeed.md](must-succeed.md). The plan was this. The gateway tries the legs at `pending`, which takes 3 ms, and adds the trial's cursors. The book refuses if a later leg went to a watched address. A view can run several legs in a row with `block.run`. "Risky leg first" works today, with results. |
| 5. Tools | Built: see [usual-contracts.md](usual-contracts.md). The plan was this. The engine registers geth's tracers already, on its socket. `eth_simulateV1` is one more name in `pendingMethods`, and tracing needs the node's limits. Add the usual contracts to the genesis of new chains. |
| 6. Pruning | Move to the path scheme by a replay, on the standby first. Flush at each block, and make the view's reader open itself again when it is stale. `TestAFailedReadIsNeverAnEmptyAccount` and `TestAKillLeavesTheHeadItsWholeState` guard the two traps. That should also shorten the seal. Rebuild a lost engine from a checkpoint of its twin's store. |
| 7. EIP-7702 | Mark each account that may have code, and refuse its legs. Credits must then carry a marked account's true nonce and balance, which the seal has. In a model, 0 of 18,273 promised legs were invalid with marks, and 8,654 of 36,000 without. |
