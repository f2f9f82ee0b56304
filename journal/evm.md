# EVM chains

**Decided:** an unmodified geth executes each closed block, and the chain's log holds all that geth returns. The book
learns only *credits* from the execution. [docs/evm.md](../docs/evm.md) describes the result.

## The problem

No contract could be deployed, so no real rollup could use Keelhaul. A spike in an independent review had shown that
`testing_buildBlockV1` builds a block from an exact list. It also showed three traps: one invalid transaction fails the
whole build, geth by default loses blocks in a crash, and refunds make reserved gas almost free.

## Where the seam is

The first plan was to move the accounts, the checkpoints and the reads behind the engine. That would have needed a second
form of restart, rebuild, override and recovery. We kept the table of accounts in the driver, for both engines. The
driver charges each leg the most that it can cost, and voids a leg that its sender does not cover. For the simulated
engine that is the whole execution, so its `Execute` returns at once, and its hot path gained three comparisons a leg.

This has two more effects. No invalid transaction reaches geth, even from a dishonest sequencer, so the bisection that the
review proposed was not needed. And a standby, an override, a backup and a successor all worked with an EVM chain the
first time that we tried them by hand. A build that fails all the same stops the chain, and `status` says why.

## Credits, and not balances

The review proposed to post each changed account's new nonce and balance. It found that the book must then apply them
before it releases any reserve. We post only what each address has *beyond* the worst case that the book has assumed.
Those amounts are never negative for an account without code, and they commute with the closing of legs. So any order is
sound, the book's cleanup stays spread over many entries, and the nonces need no message. The price is that a credit must
be applied exactly once, which the inclusions already were.

A chain's two nodes must void the same legs, whichever geth is quicker. So a leg that its sender cannot pay waits until
the earlier blocks have their credits.

`TestTheBookNeverPromisesWhatGethRejects` joins the real book, driver and geth. In 30 seeds geth executed 75,473 hostile
legs and rejected none. 16,521 more were void, each after a missed leg of its sender. At each seed's end, all balances in
the book equalled geth's to the wei.

## Slow contracts

The credits come from `debug_traceBlock`, which executes a block a third time, and with a hook on every opcode. It needs
only the parent's state, so it runs beside the import. `BenchmarkSlowContracts` times all three, here once on 16 cores of
a shared AMD EPYC machine:

| loop | KZG | `JUMPDEST` | `MULMOD` | Keccak | modexp | identity | cold `BALANCE` | `CREATE` | `SSTORE` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| million gas a second | 17.1 | 17.9 | 30 | 31 | 37 | 40 | 69 | 313 | 490 |

The book assumes 17, for two thirds of the grace period. The other precompiles were timed later, once or twice, on cores
that were busy with other work:

| loop | BN254 add | BLS G1 multiply | G2 multiply | G1, G2 add | ecrecover | BLAKE2 | BLS maps | BLS pairing | BN254 multiply | P-256 | BN254 pairing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| million gas a second | 14.4, 14.3 | 10.2, 18.2 | 15.2, 19.7 | 17, 18 | 19 | 25 | 33, 44 | 35 | 36 | 37 | 61 |

So KZG is not the slowest, as we had guessed: it gave 9.2 and 24 in those runs. Additions on BN254 would take 24 s of the
30 s of grace. We kept the rule, since that still fits, but the slack is a fifth and not a third. On a running
network, 45 s of `JUMPDEST` loops at 16 million gas each got 62 promises, and all were honored.

## Refunds

A transfer may reserve 799 times the gas that it pays for. The review suggested a small share for legs above a million
gas, which leaves space 48 times too cheap. We count each leg's gas beyond four times its floor, and sell a quarter of a
block of that at the usual price. By arithmetic, filling a block then costs at least 3/16 of the honest price. Whoever
takes that quarter with three cheap legs makes heavy calls dearer for the rest of the block. Only a changed EVM cures that.

## Speed

On 16 cores of a busy machine, one run had 10,000 requests a second for 50 s, of whose legs 1,000 were transfers of a
token, and a failover. The audit was clean, and about 100 of 525,000 requests were refused. geth took 0.5 to 1.3 s to
import a block of 2,000. An earlier run, on cores that other work saturated, needed 3 s for each 2 s block. The bound on
unexecuted gas then refused a quarter of the transfers, and no promise broke.

In the first of those runs, requests with one leg had a p50 of 32 ms on the EVM chain and on the others alike, and a p99
of 243 against 234 ms. Those times show the machine's other load. On 32 cores,
[one whole run](runs/figures-of-release-2.md) of `workloads/evm.json` served every request, with 317,486 legs on the EVM
chain in 300 s, no broken promise and a clean audit. Its p50 was 6.9 ms, but its p99 45 ms, with up to 8 cores stolen.

## Smaller choices

- go-ethereum's `trie` would have linked 11 more modules into every node, and its `rpc` 11. The root of a trie takes 80
  lines, and the client 170. geth itself checks both in the tests.
- geth is never told that a block is final, so it follows the log back as well as forward. The node resolves the tags.
- Each read is one batch with a check of geth's block, so a geth that has lost its disk never answers `null`.
- The queues of validators' requests are a single `STOP`. A block then follows from its header and transactions alone.
