# An independent check of results, trials and pruning

It ran on real processes, on a machine with a load of 120 to 220, from commit 1e80d56f on. Stock geth 1.17.10 imported the final blocks, and was asked every read again.
No result, stream or state was false. One kind of read denied a block, two estimates were wrong, and penalties were earned in two ways.

## The clients

Eight senders called a contract that mixes storage, creations, self-destructs, balances, old hashes and reverts into one running hash, which each call logs. So one wrong read
changes all later results. That was about 80 legs a second, with `result: true`, and a fifth of the requests each with `true` and `"exact"`. One subscriber stayed, one changed its gateway
every second, and one with an address came back every few seconds. Two readers asked 25 kinds of read about any final block, by number and by hash. Slots were 1 s.

| run | retention | faults | legs that geth judged |
| --- | --- | --- | --- |
| 1, with standbys | 20 s, 16 MiB | A killed, paused and powerless leader; a killed gateway; a killed node; an isolated standby; paused, killed, rewound and wiped engines; a wiped standby; power cuts of a node, both engines and all. The later ones came after 200 blocks, while pruning. | 29,278 |
| 2, from 3f7daad9 | the same | Each node was killed and came back with the new program. Then `finish-upgrade`, 170 s, and a killed and a wiped engine. | 27,222 |
| 3, with standbys | the same | A power cut of both nodes with slow fsyncs, while the sequencers stayed away for 45 s. It lost 2 legs. | 1,786 |
| 4, with standbys | 1 h | The same, which lost none. | 4,878 |

Runs 3 and 4 had the fixes of 3100 to 3102.

## The promises

| promise | record |
| --- | --- |
| An early result or receipt is the final one, unless a leg is lost. | All 54,916 results and 3,846 early receipts were. |
| G60: each result once, in order, and taken back before it is final. | Each of 12 streams equalled geth's receipts. In run 3 both open streams took back 41 results, then agreed, and lacked just the 2 lost legs. That block was pruned before it was read, so geth did not judge it. **Behind slow legs the stream stood still: [3101](../bugs/3101-stream-stands-still-in-a-backlog.md).** |
| G61: an `"exact"` leg succeeds, and a refusal costs nothing. | No leg of over 5,700 such requests reverted, and one did with `true`. No refused transaction landed. |
| A pending nonce has every promised leg. | All 8,212 did. |
| Reads, traces and simulations are geth's. | Over 21,000 answers were. The raw transaction of an unknown hash is null, where geth has `0x`. |
| What is gone is `pruned`, and never empty or null. | About 19,000 reads were `pruned`, and no state read as empty. **By its hash a pruned block was null: [3104](../bugs/3104-pruned-block-reads-as-null.md).** Transactions were null beyond the index's 128 tables, as G40 allows. After the fix, a network said `pruned` for 5 minutes, on both kinds of chain. |
| G56: a rebuilt engine has the same roots, in time. | Each of 7 imports took under 0.6 s, and geth took every later block. **Behind slow contracts, 16 of 57 promises broke: [3105](../bugs/3105-lost-engine-behind-slow-contracts.md).** |
| G55: slow contracts break no promise. | **With a read of the parent's hash, 5 of 28 and 2 of 27 broke: [3100](../bugs/3100-backlog-of-slow-legs-runs-twice.md).** After the fix none of 60 did, and none of 62 with the bound on gas reached. |
| Gas that is sold again leaves time for the seals. | For 50 s a client offered 670 million gas a second, of nothing but empty logs, or of new slots. All 513 and 1,896 promises were honored, and the final block was at most 6 s behind. |
| A call stops soon after its client leaves. | **Not one without jumps: [3103](../bugs/3103-call-without-jumps-runs-on.md).** Traces and simulations kept to 50 million gas. |
| An estimate is made after the client's earlier calls. | 300 dependent calls of the TypeScript client, sent at once, all succeeded. **A precompile got too little ([3102](../bugs/3102-estimate-of-a-payment-to-a-precompile.md)), and a failed request spoiled the next ([3106](../bugs/3106-failed-request-spoils-later-estimates.md)).** |
| The usual contracts work. | Multicall3 and Permit2 gave the chain's own ID and domain. |
| An old chain upgrades, and keeps its roots. | All 15,357 promises of run 2 were honored, and streams from block 1 were whole. |

## Not covered

- Loads near 5,000 a second, large states, archive nodes, and bundles over two EVM chains.
- The Go client and both clients' own streams on a network. The subscribers spoke the plain protocol.
- The EntryPoints and Safe's factory. `eth_callBundle` and the tools at `pending` got only a few calls by hand, with no fault.
- A flood of costly reads, seals that change many old slots of a large state, and slow contracts beside a standby or with slots of 2 s.
- No kill was aimed at a sweep, so none may have met one. For an engine, the fault `power` is only a kill.

The first slow legs were loops of `JUMPDEST` and of KZG, as [an earlier entry](../evm.md) suggests. On this engine and processor those run at over 100 million gas a second, and show nothing.
A multiplication on BLS12-381 ran at 19 million.
