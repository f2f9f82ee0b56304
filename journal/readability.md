# Making the code and the documents readable

We regrouped the packages, replaced the private vocabulary by standard terms, and rewrote the comments and the documents.
This still holds. `cfb2caa` is the last commit before the change.

**Problem.** A review found a design that one would adopt and code that one would not. It had 35 folders side by side,
words such as "reign", "rota" and "chores", and comments whose pronouns had no nouns. The Go client did not compile for
macOS or Windows.

## Decisions

| question | options | choice, and why |
| --- | --- | --- |
| May settlement import the oracle? | Move the record and the rules to `core`; or list exceptions | Settlement imports the oracle's libraries and never its service, so an auditor finds the rules under `oracle`. `internal/imports_test.go` lists the exceptions. |
| A package of its own for the write-ahead log? | `wal` beside `disk`; or one package | One package, because the log shares its pacing, recycling and deletion with the code for whole files. |
| Where do the four number types go? | `core`; or the public `promise` | `promise`, so that nothing is converted between a receipt and the nodes. Settlement heights and Raft terms are still plain integers. |
| Does `promise` keep the SIMD Keccak? | Keep it; or move it to the nodes | It stays, since it is portable. A tree of 64 promises takes 46 to 52 µs, against 47 to 51 before. |
| What does a broken invariant do? | Panic; or return an error | Giving a promise panics, since no replica may sign it. Restoring returns an error, since the checkpoint may only be damaged. |
| Old words in formats | Rename them; or keep them | They stay, for example `.borrowed`, `fold.checkpoint` and `keelhaul_move`. |

The gateway now depends on 23 of the project's packages, against 27, and none of them is another role or test tooling.
The Go client depends on 49 packages outside the standard library, against 75.

The book's assertions cost nothing that we could measure. `BenchmarkReplay` took 4,283, 3,304, 4,207 and 4,012 ns for a
request before them, and 4,263, 3,366, 4,144 and 3,986 with them, on a busy machine.

## How we knew that behavior did not change

- The simulation gave the same traces before and after the four types (20 seeds), the replicated log (40), the chain
  (200) and its own rewrite (240).
- [An independent check](schedules-in-go.md) compared every function and every test with its successor.
- [The fault check on separate machines](runs/check-of-the-new-path.md) was repeated on the regrouped code.

## Speed before and after

steady.json ran alternately on a 32-core machine without AVX-512, first for `832fd50` and again for the last change of
the code, `7e6cc97`. Every run served all requests and had a clean audit.

| commit | p50, ms | p99, ms | the nodes' cores | most cores withheld |
| --- | --- | --- | --- | --- |
| `cfb2caa` | 5.46, 4.83, 5.07, 4.88 | 17.9, 9.1, 10.2, 10.6 | 10.7, 9.7, 10.0, 10.4 | 0.5, 0.1, 0.3, 0.5 |
| `832fd50` | 4.88, 5.23, 11.04, 5.36 | 10.0, 10.1, 33.5, 12.5 | 9.9, 10.2, 10.3, 10.7 | 0.7, 0.3, 9.0, 4.3 |
| `cfb2caa` | 5.58, 5.20, 4.99 | 19.1, 11.2, 9.9 | 10.9, 10.3, 10.0 | 0.7, 4.4, 0.4 |
| `7e6cc97` | 5.33, 5.33, 4.72 | 12.5, 10.7, 9.2 | 10.6, 10.4, 9.6 | 3.3, 0.6, 0.1 |

The speed did not change by more than the runs vary. The first run of each pair of rows was the first on a new machine.
Both were slow, as were the first runs in [two](runtime-settings.md) [other](runs/speed-figures.md) comparisons (22.5
and 22.1 ms, although the host also withheld cores in those). That is probably the cost of no longer touching pages
ahead, and it counts against the older commit here, which always ran first.

## A mistake that the tests missed

One draft dropped the line that notes the time of the last heartbeat, so a leader would have sent one at
every tick. The three simulation tests that we ran still passed. Rereading the change caught it.

## Two readers

Two readers who had never seen the project read the README, all documents and 21 source files each, one after the other.
Both explained a failover correctly, and both found where a rule of admission goes.

| reader | contradictions | sentences not understood at first reading |
| --- | --- | --- |
| the first | 28 | about 170 |
| the second, after those were fixed | 25 | 54, of which 21 stayed unclear |

We fixed what each reported, and searched for the same patterns elsewhere. No third reader has seen the result, and the
second one's count suggests that a third would still find some.

**A wrong guess.** We expected the readers to stumble on words. Their most valuable findings were statements that plain
words had made checkable, and that were false:

- Joined frames could exceed the documented 256 promises of a batch. [That is fixed](wait-once.md).
- Clients accepted some receipts of a retired key that settlement would not.
- "No tuning value affects safety" had an exception: an override depends on `cutoff` and `lag_limit`.
- Fourteen fault tests run with a cut-off of 3 s unless `-brisk` is given. The documents had said so of only three.
- The README's summaries of the guarantees had dropped their exceptions.
