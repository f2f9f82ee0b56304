# A review of the later fixes of release 7

An independent check read the commits after 7915909b, up to 599765bd: the changed lines of existing tests, judges and the Makefile, the changes to the manual, and the files of
the open bugs that they touch. It read the product's code only where it undid a fix.

## Tests that were looser, or weak

- **The third death in `TestStalls` excused too much.** It covered every earlier promise without a signature, also those of the recovery from the second death.
  It now covers only later ones. All seeds pass.
- **No test of their packages needed the two calls of `store.Solve`** ([4670](../bugs/4670-many-sectors-that-each-survive-once.md)). Each has one now.
- **The test of a joined chain** hung once ([4990](../bugs/4990-a-late-report-of-damage-hangs-a-test.md)). And a failed read of a transaction could hide a null receipt, which it no longer can.
- **The models of overload moved their heartbeat by 1 ms.** Those of the grants also pass at the old phase. But four other schedules each missed a bound
  ([4509](../bugs/4509-the-models-of-overload-beat-too-often.md)). That is not fixed.
- [4703](../bugs/4703-a-lost-promise-needs-a-holder.md) had no test that is expected to fail, and has one now. 3462, 4704, 4743, 4851 and 4852 have none.

The deleted tests went with the code that they tested. The judge of a surety reads the same blocks sooner. A predecessor's promise may now be `pruned`,
but no longer `unknown`, and never after a verdict. The greedy claims and the judge of claimed promises only add checks.

## Fixes that were undone

Each of these then failed its test: 4086, 4701, 4702, 4743, 4744, 4778, 4810, 4812, 4814, 4815, 4921 and 3303. For 4812 only the simulation did, and not the unit test.

An engine that forgets the transactions from before its start failed the test of a joined chain. The new unit tests passed three times each under the race detector.

## Promises that are weaker

- **G22.** If a chain's fsyncs turn slower than 0.7 s after a promise, the wait is 27 s less three of those, and not 25 s. A deadline may be up to 7 blocks later.
  The table of `waitFor` says "over 25 s" where it said "until the deadline".
- **G58.** Loss of packets and jitter of under 200 ms move no leader, and one that has made way stays away for up to a minute.
- **G61.** The trial's state changes if an earlier leg misses.
- Stock geth cannot import the blocks of a chain that joined with `--number`.
- A payment that cannot be estimated gets `unavailable`, in place of a guess. The rate limit no longer refuses `eth_blockNumber` and `eth_chainId`.
- The manual asks for daily backups, and no longer for one before the chains prune.
- **G60** covers more, but the stream may take back an unchanged result if a node cannot check why a leg failed.

## Fixed, with a remainder

- 4071 leaves the limit of G22 above. 2741 leaves the promises that are made until a hung fsync is noticed.
- 4511's cause is not proven, and its test allows a tenth of the load to be refused below the capacity, which G16 does not. One case refuses 7%.
- 4734 changes no upgraded network. 4735 and 4749 miss some rollbacks. 4775 keeps only the beneficiary of a single leg.
- 3440 and 4530 were not run on real processes, and no test shows 4750.

## Arguments that no fix exists

- **701** holds: a wider range lowers the chance, and none ends it. **4782**, which is a new limit, holds for that method.
- **1508** holds only for members that do not execute. The witness that a review proposed does end the case of a withheld leg, and was not built.
- **1563** has attempts and no proof. It names two fixes that were not tried.
- **4261** holds for the first 300 ms, if the first run loses only settlement and that one chain. **4303** holds for a cut, and not for the late reopening.
- **1782** shows that a header must have twice the gas that is sold, for as long as stock geth must accept the block. That does not justify 2 billion.
