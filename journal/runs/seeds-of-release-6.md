# Fresh seeds of whole nodes for release 6

These ran before the final check, on two or three cores, with `go test ./internal/testing/sim/whole -run TestSeeds -fresh -seeds N`.

| Commit | Seeds | Failures | Expected failures |
| --- | --- | --- | --- |
| f030f396 | about 50, of a run that was ended | 2 met the limit of five minutes | 0 |
| 4bacf93a, with [three new stories](old-bugs-put-back.md) | 120 | 0 | one of bug 1601 |
| 7492e213 | 40 | 0 | one of bug 1599 |
| 68707ce7 | 40 | 0 | two of bug 1599, and one of 1601 |
| 6f5cc369 | 70 | 0 | one of bug 1599 |

The first run had a low priority on crowded cores. Its two seeds, 32507567334010 and 32507567334012, then passed with the same program, in 23 and
38 s of processor time. The new flood of reads found [bug 3440](../bugs/3440-flood-of-reads-without-connections.md).

On a907a6c6, a run from seed 71811813257692 was ended after about 190 seeds. **One failed**: [bug 3305](../bugs/3305-a-rebuilt-chain-calls-old-blocks-lost.md). Five showed bug 1599, and three 1601.
So the goal of 5,000 fresh seeds without a failure is missed twice over.

## The cost of a seed

A fresh seed took 14 s of an idle core, so 5,000 take about 19 core-hours. The profiles of two seeds were as flat as [before](../cost-of-a-seed.md). The simulated
kernel had 11 to 14%, allocation 9 to 10%, page faults 4 to 6%, and the judge of the cashbook's pages 6%. We changed nothing.

## Two weak tests

- **`TestTheBookForgetsTheAccountsOfAChainThatHasLeft`** passed with `unlessForgotten` taken off the path of expired requests. Its request named a last block,
  which had not closed on the forgotten chain. A request with a time now follows, and fails without that call.
- **The tests of `internal/settlement` on real sockets** have blocks of 50 ms. A node names its latest block only with a proof from the last eight, so on a
  host that stalls it never does. We stopped the tests' process for 600 ms in every 750. One test gave up, and the package had not ended after seven minutes.
  The blocks now follow the host's recent stalls, and so do the waits. All 81 tests and subtests then passed under the same stops, in one run without the race detector.
  Nobody had noted which four had failed on a starved host, so we cannot show that this was their cause. With the detector, and 20 at once on a share of
  one core, most clusters did not even start. That was not tried again.
