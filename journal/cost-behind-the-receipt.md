# Processor time and memory of chains, members and oracles

**Found:** no single large item. The time is signatures, hashes that the formats require, and moving each byte to four disks. **Decided:** end the two costs that grow
with something other than the load: the sort of all balances, and what each of many chains takes for itself.

## The ledger's balances

A snapshot of the cashbook held up the next block for 0.85 s for each million balances, because they lay in a map, and a page needs them in order. Each checkpoint also walked that
map while blocks waited, and so did the sum of all ether after each block that moved any.

The balances are now a sorted array that is never changed, and a map of those that have changed since. The two merge at the end of a block, once the map has a thirty-second of the
array's entries. A checkpoint shares the array. A page's hash is now SHA-256, which is several times quicker than Keccak on processors that have instructions for it.
`BenchmarkSnapshot`, with a million balances, went from **854 to 134 ms**, for both changes together, in one run each on a busy machine.

The rest is encoding, hashing and copying 30 MB. To take that off the path too, a page's hash would have to be a tree's that is kept up to date, or come a block late. At
three million balances the block is 0.4 s late, which no deadline notices, so we built neither.

## The profile

These are µs a request at 40,000 a second, from profiles of 8 s on an Intel machine with AVX-512, after receipts had stopped waiting for the chains.

| | µs | could it go? |
| --- | --- | --- |
| chains: confirm signatures, and hash transactions | 6.2 | No, or the operator could spend any account. Larger batches are cheaper. |
| chains: execute, and keep the digest | 1.8 | |
| chains and members: three copies, with TLS and the page cache | 6.6 | Only with fewer bytes. |
| members: the log, and Keccak of each block's hashes | 3 | |
| members: build and judge a block | 4.3 | A third is SHA-256, once for the block and once for its tree. |
| oracles | 6.3 | They do the same, and index. |
| the rest: receiving, appending, checkpoints, the scheduler and the collector | 19 | No item has over 2. |

Reading a statement without a `wire.Reader`, and hashing a leaf in one call, took `BenchmarkApplyBlock` from 65 to 62 ms, which is within that machine's noise. **We had guessed
at half.** Skipping the promises that are not due, and the copies of an entry on its way into a block, would each
save under 1 µs. We left those, since the rules are what a third party audits.

A block's judging takes one core for 45 ms in each of five processes. We did not spread it: the hot roles have short time slices, and
[lower priorities gained nothing](tail.md).

## Memory

After 58 s of steady.json the nodes had at most 4.6 GiB resident.

| role | MiB | live in one process |
| --- | --- | --- |
| 3 sequencers | 2,000 | 310 MB: entries 90 to 125, accounts 110 |
| 6 chains | 945 | 75 MB in the busiest: accounts 34, the transfers and hashes of recent blocks 24, the index of hashes 9 |
| 3 members | 705 | 95 MB: six blocks 35, open promises 17, a checkpoint's buffer 13 |
| 2 gateways | 590 | 30 MB |
| 2 oracles | 410 | 90 MB |

The rest is the garbage that each heap may pile up, and the program itself, which counts once for each process. The new checkpoints of the record took members and oracles from 1,225 MiB,
after 28 s, to 1,115 after 58 s.

## Other shapes of load

Each ran once, for 16 to 22 s, on 18 cores of a machine that was busy with other work. So their latencies mean nothing. Every audit was clean.

| load | served | cores of chains; members; oracles | MiB of chains |
| --- | --- | --- | --- |
| steady.json | 99.5% | 0.91; 0.74; 0.25 | 890 |
| 62,000 a second, 95% of it on one chain | 99.9% | 1.09; 0.87; 0.31 | 810 |
| 100,000 a second | 84%; the gateways shed the rest | 1.61; 1.26; 0.51 | 1,100 |
| 64 equal chains, before | 80% | 3.82; 1.35; 0.32 | 5,450 |
| 64 equal chains, after | all | 3.09; 1.05; 0.27 | 3,900 |

In the second and third, one sample near the end showed no member more than one block behind in judging, and no chain that had waited more than one settlement block for finality.

Between the last two rows, receipts stopped waiting for the chains. The scrubbers also came to [share a rate](the-disk-behind-the-receipt.md#the-reads), which had been 0.08 of the members' cores,
and a chain's garbage to shrink with its share of the load, which is most of the gain in memory. What remains with 64 chains is batches of 20 legs, whose signatures cost twice as much each, 640 fsyncs
a second, and 64 runtimes. The members' copies are not the limit, so we did not divide them.
