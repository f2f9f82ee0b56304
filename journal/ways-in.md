# Every way in, and what a request costs

We timed each way of using the network, made the wallets' path and the clients cheaper, and tried eleven ways to cut the
cost or the tail at full load. None of those eleven gained enough to keep. **The goal of 8 cores at 40,000 requests a
second is missed: the nodes take 13.** All figures are from a 32-core virtual machine without AVX-512.

## The ways in

These are single runs of `BenchmarkWaysIn`, on an otherwise idle network. "Before" is commit `4a12ae72`, and "after" is
`c95b29ed`. Most of the fall in latency is due to the leader and the chains. The processor times are mostly this work's.

| way | p50 / p99 before, ms | after | processor time for each, before and after |
| --- | --- | --- | --- |
| a lone request on a WebSocket | 2.5 / 7.7 | 2.0 / 3.1 | |
| 64 WebSockets | 10.5 / 13.3 | 3.4 / 5.8 | gateway 94, 93 µs |
| 64 wallets over HTTP | 10.5 / 13.6 | 3.6 / 6.7 | gateway 229, 181 µs |
| 64 wallets on WebSockets | 10.6 / 13.2 | 3.5 / 6.0 | gateway 169, 97 µs |
| a batch of 100 | 8.8 / 13.8 | 4.9 / 6.8 | gateway 53, 46 µs |
| a wallet's batch of 100 | 10.8 / 15.8 | 4.9 / 6.5 | gateway 97, 49 µs |
| 16 legs | 10.2 / 13.0 | 3.8 / 6.2 | gateway 750, 644 µs |
| 128 KB | 6.7 / 9.1 | 4.3 / 6.6 | |
| a pending nonce | 2.6 / 4.1 | 2.2 / 3.5 | gateway 257, 257 µs |
| a balance | 2.4 / 4.4 | 2.3 / 4.3 | gateway 346, 338 µs |
| Go client, one bundle | 5.5 / 10.0 | 2.1 / 9.3 | client 1.2, 1.0 ms |
| Go client, 100 at once | 46 / 60 | 25 / 31 | client 414, 244 µs |
| SDK, one bundle | 11.0 / 16.8 | 6.0 / 10.7 | client 10.8, 5.5 ms |
| SDK, 100 at once | 555 / 560 | 238 / 255 | client 5.6, 2.6 ms |
| a Go subscriber | 29,000 a second | 42,000 | client 43, 25 µs |
| `replay` | 508,000 a second | 576,000 | |

A wallet's sender was recovered alone, and now joins a batch. Both clients recovered the sender of what they had just
signed. The SDK now checks a familiar signer with a table of its multiples, for a third of the cost of recovery. The Go
client remembers recent batches, and parses a page of events once. A subscriber only just keeps up with full load.
`workloads/bursts.json` ran only at half its rate, on 16 cores of a busy machine. Its audit was clean, with 228 / 662 ms,
and 0.7% of its requests were refused as overloaded.

## What gained nothing

One warm network ran each variant three times for 3 s, in random order, at 40,000 requests a second. A figure is the
median of the seconds' p50 and p99, which settles no p99. Compare only within a block.

| variant | p50 / p99, ms | cores |
| --- | --- | --- |
| none, on a host that stole up to 4 cores | 8.9 / 25 | 13.3 |
| the poller's sleeps hidden from Go's scheduler | 8.1 / 26 | 13.4 |
| Go's monitor thread slowed to 1 ms | 9.5 / 21 | 13.2 |
| a timer slack of 1 µs | 8.5 / 23 | 13.3 |
| chains gather for 30 ms, not 12 | 9.1 / 25 | 13.4 |
| | | |
| none | 7.2 / 15 | 13.0 |
| no checkpoints at all | 6.7 / 14 | 12.6 |
| background writes in pieces of 64 KiB | 7.0 / 13 | 12.9 |
| poll rounds 450 µs apart | 7.3 / 16 | 12.6 |
| 4 receipts for a goroutine, not 16 | 6.9 / 15 | 12.9 |
| all disks in memory (another run) | 6.9 / 19 | 12.7 |
| | | |
| one poller's thread | 7.3 / 21 | 13.0 |
| four that take rounds in turn, and recover what they have read | 7.4 / 19 | 13.8 |
| the same, with settlement and the oracles at idle priority | 7.5 / 17 | 13.8 |

The first block sent frames at once. Spacing them by an eighth of a round trip gave 10.9 / 25, so it is now a fourteenth.

**Wrong guesses.** We expected the tail to come from checkpoints and the shared disk. It stays without either. We
expected four threads to save wake-ups. The gateway's first stage did fall from 0.85 to 0.5 ms, but the receipt came no
sooner, and at 80,000 a second they gave 30 / 63 against 26 / 44. [The patch](poll-threads.patch) is kept. Hex in words
of eight digits was 8% faster to decode and 27% to encode, which did not pay for a package.

## What is left

This profile, in µs a request, had the four threads.

| role | all | signatures | socket calls | Go's scheduler, sleeps | file calls |
| --- | --- | --- | --- | --- | --- |
| gateways | 115 | 40 | 20 | 13 | |
| sequencers | 128 | 23 | over 6 | 19 | 10 |
| chains | 48 | 13 | 4 | 8 | 3 |
| settlement | 31 | | | 6 | 11 |

[Hints](hints.md) took signatures from 116 to 76 µs. The sequencers spend their part of that on more frequent entries, and
settlement takes 11 µs more for its copies. No one part is left whose removal would reach 200 µs.

## Look-ups and nonces, in release 6

A user's review found three slow ways: a status look-up took 41 ms, an estimate on an EVM chain 28, and the SDK's `send` of two
legs 109, where a bare request took 5.

| cause | change |
| --- | --- |
| Look-ups left for the sequencers in rounds 40 ms apart. | A round starts when the one before has ended, after 5 to 40 ms. |
| Look-ups and estimates waited for the leader's next heartbeat, which comes every 25 ms. | The answer to a query says how far the book has come. We also built a message that asks for an early heartbeat. It gave the same, for more code, and was dropped. |
| Both clients asked for the nonce of one chain after another, each through the log. | They ask at once, within their turns. |

These are p50 and p95 of 40 calls from Node.js, in ms, in one run each on a shared and very busy Xeon. So they are only hints.

| | release 5, HTTP, 20,000 a second | now, HTTPS, 40,000 a second | now, HTTPS, idle, with a public network's limits |
| --- | --- | --- | --- |
| `keelhaul_getReceipt`, for comparison | 17 / 51 | 17 / 30 | 3.1 / 4.3 |
| the status of a new promise | 50 / 252 | 19 / 246 | 13 / 23 |
| of an older one | 39 / 72 | 9 / 15 | 7 / 24 |
| of an unknown hash | 71 / 277 | 18 / 257 | 10 / 15 |
| `eth_getTransactionByHash`, unknown | 105 / 217 | 65 / 127 | 10 / 13 |
| the SDK's `send` of two legs | 61 / 152 | 24 / 51 | 18 / 29 |
| of four | 101 / 224 | 40 / 104 | 24 / 41 |
| `eth_estimateGas`, on a simulated chain | | 34 / 100 | 3.9 / 6.0 |

HTTPS and the public limits added no wait that we could see. What is left of `send` is mostly the SDK's own 9.5 ms of processor
time, of which signing takes 2.2 and checking the receipt 2.4. Under load, a transaction that no chain knows must wait until the
gathered legs have reached the chain, and the gateway asks for that only after 20 and 60 ms. That is now the slowest way.

### At full load

These are p50 / p95 of 50 calls from Node.js, in ms, beside 40,000 requests a second, with all data in memory. Each column is one run on
18 cores of a shared Xeon, which was less busy in the last. So compare each figure with the bare request of its column.

| | HTTP | HTTPS, and a public network's limits for an address | HTTP, afterwards |
| --- | --- | --- | --- |
| a bare request | 3.8 / 11 | 5.0 / 10 | 2.4 / 4.8 |
| a pending nonce | 4.2 / 9.1 | 5.4 / 9.8 | 2.5 / 6.3 |
| an estimate, on a simulated chain | 4.9 / 45 | 6.8 / 66 | 2.7 / 10 |
| the status of a new promise | 14 / 199 | 36 / 187 | 7.4 / 103 |
| of an older one | 6.2 / 15 | 6.5 / 12 | 3.8 / 7.6 |
| of an unknown hash | 11 / 28 | 29 / 65 | 7.1 / 13 |
| `eth_getTransactionByHash`, unknown | 42 / 65 | 40 / 72 | 14 / 32 |
| the SDK's `send` of two legs | 19 / 38 | 21 / 36 | 11 / 34 |

Two things changed. The query that asks where a chain's legs end now also has them sent at once, and the chain is asked again after 2 ms,
not 5. That took the unknown transaction from 11 bare requests to 6. And a look-up threw away the receipt that the leader had just found in
its index, and had a sequencer scan all promises since the record's end. It now scans only those after that receipt. That saves the
sequencers' time, of which look-ups have 8% of a core, but the run shows no clear gain in latency.

**We had guessed wrongly** that this scan made the tail. Of 59 waits of over 12 ms inside the look-ups and estimates, 52 were an oracle's proof that it is
current, at up to 140 ms. That proof cannot end while the oracle judges a block, which has a second's promises. It is now the worst gap.

## The clients, in release 7

These are two runs each of `BenchmarkWaysIn`, in turn, on 16 cores of a busy machine, with data in memory. So they are only hints.

| p50 / p99, ms | `f030f396` | now |
| --- | --- | --- |
| a lone request on a WebSocket | 1.0 / 1.6, 1.1 / 1.3 | 1.1 / 1.6, 1.1 / 1.4 |
| a batch of 100 | 2.6 / 6.2, 3.0 / 5.5 | 2.8 / 6.2, 2.9 / 6.1 |
| 16 legs | 1.2 / 1.9, 1.6 / 2.7 | 1.5 / 4.2, 1.7 / 3.9 |
| 128 KB | 2.7 / 8.4, 3.3 / 4.5 | 3.1 / 5.5, 3.3 / 5.4 |
| a transaction's status | 4.1 / 51, 4.5 / 66 | 2.3 / 36, 2.7 / 86 |
| Go client, one bundle | 1.5 / 2.0, 1.7 / 2.5 | 1.7 / 2.4, 1.8 / 2.6 |
| Go client, 100 at once | 24 / 32, 22 / 34 | 23 / 34, 28 / 35 |
| SDK, one bundle | 10.1 / 14, 10.7 / 14 | 7.4 / 9.2, 8.1 / 10 |
| SDK, 100 at once | 385 / 407, 399 / 404 | 376 / 425, 363 / 389 |

**The Go client's p99 of 10.8 ms was its first request**, the slowest of 100, which asks for nonces, the time and prices, and takes 7 to 9 ms.
The benchmark now reports it apart. After these runs, the time and the prices were given one call, which saves a round trip.

| receipts that one core verifies in a second, in batches of | 1 | 16 | 256 |
| --- | --- | --- | --- |
| Go (`BenchmarkVerify`), unchanged | 17,000 to 17,500 | 90,000 to 119,000 | 114,000 to 131,000 |
| SDK (sdk/test/verify-speed.ts), before | 680 to 710 | 2,400 to 3,100 | 2,600 to 3,400 |
| SDK, now | 630 to 720 | 4,300 to 4,900 | 6,800 to 9,300 |

The SDK now hashes a batch's digest, and each node that neighbouring proofs share, only once. It also checks a receipt's form without JSON. We
did not time these apart, and they explain only a part of the lone bundle's gain.

**What stands in the way.** In a profile of a lone bundle, viem's two signatures take 1.9 ms, the check of the batch's signature 1.4, Keccak 0.7
and `fetch` 0.5. All of that is JavaScript in libraries, and the signing belongs to the user's account. The slow look-ups of a status were not
traced again, and probably still wait for an oracle that is judging a block. The p99 of 16 legs was worse in both runs, and we did not find out why.
