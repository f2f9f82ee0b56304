# Tests that failed on the way to release 7

This is every failure of an existing test that we saw while we fixed bugs 4000 to 4403, with its cause. Not all are proved. The host
often withheld 25 to 60% of the cores' time.

## The product was wrong

| what failed | cause | what we did |
| --- | --- | --- |
| `TestReplicasComeAndGoAndNothingIsRefused`, in CI | [bug 4101](../bugs/4101-a-hand-over-refused-a-request.md) | fixed |
| seeds 30 and 248486477370678: a chain had no gap after a stop | the first fix of [bug 4100](../bugs/4100-a-chains-clock-stops-it-for-an-hour.md) | fixed |
| seed 80815711373736 | the first fix of [bug 4012](../bugs/4012-team-farms-an-outage.md) closed chains with a surety at a member's failover | fixed |
| `TestEveryRoleComesBackOnAnyDiskAlsoAfterPruning`, and by its signs `TestTheNextReleaseIsInstalledOneNodeAtATime` | [bug 4305](../bugs/4305-a-scrape-before-the-first-tick-panics.md) | fixed |
| `TestEverythingWorksBehindProxies` | the first fix of [bug 4003](../bugs/4003-replace-sends-half-of-a-swap.md) | fixed |
| a test of `e2e/wallet`, once | the first fix of [bug 4038](../bugs/4038-payment-before-join-called-replaced.md) | fixed |
| a test of the gateway's pipeline, now and then | a trial could fail only because its sender's earlier request still waited | fixed |

## The test was wrong

| what failed | cause | what we did |
| --- | --- | --- |
| the linters, in CI and on every run before it; we had wrongly noted them as passed | [bug 4500](../bugs/4500-a-list-in-the-makefile-refused-the-client.md) | deleted the second list |
| `TestAReadOfWhatTheEngineHasPrunedIsRefused` | its fake disk lacked a new method | added it |
| two tests of a lagging chain | they relied on [bug 4029](../bugs/4029-delivered-without-its-leg.md) | replaced that step |
| the list of entrances | it lacked the engine's new methods | added them |
| a test of the TypeScript client | its mock's block had no timestamp | added one |
| `TestASuretyRepaysItsChainsMissesAndNoOthers` | its user repeated a request with `waitFor` after `promise_broken` | [it now asks without](review-of-the-tests-of-release-7.md#a-test-that-failed) |
| many tests of `e2e`, with a data race | when `TestTheOperatorsCommands` failed, its clean-up waited for a command that was still running, and Go fails every test that runs beside a race | it stops that command first |
| `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused` | [bug 4307](../bugs/4307-a-test-counts-on-a-leg-within-the-notice.md) | it now counts the fee |
| seeds 1004, 1053 and 1066, with a surety forced on | their users repeated a request with `waitFor` | not a case of the suite |
| seeds 1022 and 1073, likewise | the judge lacked the rule of [bug 4376](../bugs/4376-surety-returns-to-a-replaced-operator.md) | not a case of the suite |

## The machine was starved

`TestAChainWithAStandbyLosesEitherNodeAndRefusesNothing` once had a request refused that was for the next block only. It was delayed by
1.3 s, on three cores that also ran compilers. That is past the allowance of 1 s
([bug 1333](../bugs/1333-a-request-for-the-next-block-only-was.md)).

`TestWipedNodesComeBackAfterPruningAndAReplayAgrees` failed six times. That is [bug 4304](../bugs/4304-settlement-falls-behind-on-a-starved-host.md), which is open.

Three tests ran out of time within two minutes, while the host withheld 58%, and other runs took the load average to 194. We have not proved
that this was all. `TestTheOperatorsCommands` waited in vain for a withdrawal, which needs some hundred blocks of 100 ms. In
`TestLostPromisesKeepTheSequencersDownUntilAnOverride`, the members stood still for up to 4.7 s, and the override's outcome was unknown.
`TestLife` got no verdict on an inherited promise in its last audit, though the two audits before had got it.

Two more failed minutes later, with about half withheld, and we have not proved their cause either. `TestTheReleaseBeforeIsUpgradedWithNoStop`
had 21 requests refused, some after 3.6 s, as a chain restarted. In `TestInOverloadTheFloodIsRefusedAndOthersAreServed`, under the race
detector, only two requests of the flood were decided. Without the detector it had passed.

## Unexplained

`TestAChainThatHasPrunedKeepsItsContracts` failed once on a loaded host, and then passed eight times. We have not found the cause.
