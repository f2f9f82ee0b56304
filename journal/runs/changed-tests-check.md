# An independent check of the tests that changed after 818bb0a

The redesign of recovery, overrides, repair and waiting changed or removed over a quarter of the tests. An independent
check compared each Go test function with that of commit 818bb0a, and read the changes to the SDK's tests, to `e2e/` and
to the judges. It read the difference of every changed function. It judged most removed tests by their names, their
bugs' files and the tests that replace them, and read about 35 of them whole. It planted no bugs in the new code.

| of 1,185 test functions | changed | removed |
| --- | --- | --- |
| as strict as before, or stricter | 147 | |
| reversed by an accepted cost | 7 | 17 |
| renamed, or wholly or partly gone with a mechanism | 15 | 128 |
| weakened, and now restored | 1 | 16 |

No workload, schedule or seed had changed, and no limit on a gap or a restart. The audit counts the same five refusals
as a lack of capacity. The simulation's judge now compares books across an override too. Its disaster orders the
override 301 ms later, because the order needs running sequencers. The fault `corrupt` passes over a log's index, which
keeps it as harmful as it was.

## Restored

Each of these scenarios can still happen, and had no test left that we could find.

| bugs | test |
| --- | --- |
| 1 | `TestARebuildThatIsCutShortKeepsTheHighestPromise` |
| | `TestARebuildTakesNoAccountsWithAnotherDigest`, which `TestAnEmptyDiskWaitsForAcceptedBlocksAndRebuilds` had lost |
| 53 | `TestADataDirectoryBelongsToTheNodeThatFirstRanOnIt` |
| 195, 316 | `TestAnOverrideEndsAChainsFalseReport` |
| 205 | `TestWaitingTransactionsWithOneNonceKeepTheirOrder` |
| 213 | `TestAHostIsANameThatACertificateCanHoldOrAnAddress` |
| 262 | `TestTheBooksAgreeAfterAnOverrideIfOnlyOneHadDecidedTheLastEntry` |
| 265 | `TestALoweredLimitKeepsAsMuchAsItAllows` |
| 324 | `TestTheEmptyDisksOfTwoOverridesDoNotOutvoteTheIntactOne` |
| 333 | `TestInitDoesNotSayThatATestNetworkCanBeOpenedToThePublic` |
| 341 | `TestATrustedReplicaThatAnOverrideLeftOutDoesNotOutvoteTheIntactDisk` |
| 366 | `TestDisksFromBeforeAndAfterAnOverrideGiveNoNumberTwice` |
| 442 | `TestAPrunedRecordThatLacksAnOldBlockStillGivesAState` |
| 454 | `TestBlocksWithoutAStateDoNotGiveWayToAShorterRecord` |
| 481 | `TestABundleFillsTheGapOfAWaitingTransaction` |

All passed at once but the test of bug 316, which found [bug 670](../bugs/670-false-report-outlasts-an-override.md).
The tests of bugs 324 and 341 make a second promise, because the last one before an override may now need a claim.

## Reversed by an accepted cost

- Settlement is never restored: ten removed tests of restores, and two that now concern a successor.
- Damage on most members needs a command: three tests in which settlement went on by itself.
- The last receipts before an override may need a claim: two tests. In a third, a sequencer that missed the override now
  joins by itself.
- Only the book orders requests, and a gateway retries nothing: three tests.
- A look-up by hash has a horizon, only an expiry makes a refusal final, and a penalty may be lower: one test each.

## What is no longer promised

- Two records that no longer overlap are not compared (bugs 231 and 368). The anchors are meant to keep a second history
  from arising.
- A data directory belongs to the first node that opens it, even if that node then fails to start.

The files of older bugs still name the tests that they had when they were fixed.

## The test of overload

[Bug 47](../bugs/047-never-run.md) asked why the flood was once not shed in 90 s. A trial build logged each review of
the load shedder until the capacity first shrank, on two cores of a busy machine. The flood has 32,000 units in flight.
A review that finds the backlog *short* cancels a *bad* one, and shedding needs twelve bad ones in hand.

| the flood's sender | runs | mean backlog | short, bad reviews in each run | capacity shrinks after |
| --- | --- | --- | --- | --- |
| without the race detector | 8 | 21,000 to 25,000 | 1 to 5, and 11 to 14 | 1.8 to 5.8 s |
| with it, as in `make test` | 3 | 13,000 to 16,000 | 12 and 22; 20 and 24; 23 and 27 | 5.4 to 8.2 s |
| with it, sending from a file | 2 | 25,000 | 1 and 13; 1 and 11 | 3.4 and 5.5 s |

On two cores the test has the race detector, and the nodes do not. Half of the flood then waited in its own sender, short
reviews were nearly as frequent as bad ones, and their difference did a random walk. That is the likely cause, though we
never saw the failure itself again. The flood now sends the same bytes from a file, which the kernel copies. The test's
load, limits and checks are unchanged.

- The gateway's reading and decoding were not the cause. They held under 1,400 units on average.
- Disks in memory changed nothing. A log that is limited to 32 MiB a second helped less: 9 and 8 short reviews to 16 bad.
- About half of the reviews counted the backlog as falling, which is [bug 671](../bugs/671-steady-flood-is-shed-late.md).

**That change was undone.** Where the nodes have the race detector too, it makes the flood at the gateway heavier, so it
did change the load. In its first full run of the tests, beside three other networks, 34 light requests were refused as
`overloaded`. That is a fault of the system, now part of bug 671, and we did not find its cause. We then ran the test
alone, with the race detector. A time limit cut off one more run in each of the first three rows, and four in the last.

| nodes | flood | cores | runs, all passed | seconds |
| --- | --- | --- | --- | --- |
| 818bb0a | from a file | 11 | 2 | 106, 39 |
| the redesign | from a file | 10 | 3 | 40, 68, 21 |
| the redesign | from memory | 11 | 2 | 21, 105 |
| the redesign | from memory | 32, for four runs at once | 9 | 18 to 46 |

So the file does not end the random walk. Slow sequencers answer most of the backlog at once, and the load shedder
reviews only after an answer, so it sees the troughs. Judging the peak between two reviews may help. We did not try it.
Once bug 671 was fixed, the file [came back](../bugs/047-never-run.md).

## The time of the unit tests

`go test -short` of all packages but `e2e/` passed on two cores of a busy machine, three packages at a time, and left no
anchor or other file in the home directory's state or in the checkout. The slowest were `client` (118 s, mostly waits,
which overlap on more cores), `settlement` (115 s) and the two simulations (86 and 80 s). The simulation's stories and the
tests of `verdictstore` and `archive` ran one after the other, and now run in parallel.
