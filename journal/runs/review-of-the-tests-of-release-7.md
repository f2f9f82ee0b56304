# A review of the tests and guarantees that release 7 has changed

A changed fault test must be as strict as before. So an independent check read the changes since commit 4508e018. It planted no bugs, so a test
may be looser than it reads.

## What was read

- Every removed or changed line of a Go or TypeScript test, the harness, the checker, the simulations, the bench and the Makefile, and the lines
  that were added inside existing tests. The workloads, fault schedules and transcripts are unchanged, and no seed has changed.
- The gateway's tests that moved to package `pipeline`, function by function. All arrived whole, and the lane `gateway` runs both packages.
- `docs/guarantees.md`, every bug's file that is new or changed, and the two adapted copies of bugs' scripts.

## What was looser, and is strict again

| judge or test | what it let through | now |
| --- | --- | --- |
| The simulation of whole nodes | A user that was told that its promise had broken in part stopped waiting for the delivery, and nothing checked that word. A gateway could have said it of any honored promise. | The record must call that promise broken, unless an override came between, as for `promise_broken`. |
| `TestEveryDocumentedBadRequest` | It and its neighbours recover senders with their own copy of the gateway's code, and so no longer check that code. | `TestABadSignatureInAnyLegFailsItsOwnRequestAndNoOther` runs the gateway's. |

## A test that failed

`TestASuretyRepaysItsChainsMissesAndNoOthers` failed at seed 0, with and without the changes above. Since the fix of bug 4029, a request that waits for the
delivery gets `promise_broken` if every leg has missed, as the manual says. The simulated user repeated it for 53 s. It now asks without `waitFor`, as
it did for a promise that has broken in part, and the record must bear the refusal out. No limit, timing or seed has changed. The check wrote this itself.

## What is looser, and stands

Each follows from a fix, so the old form cannot pass.

| test | change |
| --- | --- |
| `TestFewQueriesWaitForAProofWhileSettlementIsDown` | The same bound is checked 3 s later. Until then, waiting queries can hold every place for reads (bug 4201). |
| `TestARequestThatAFaultDelaysGetsNoAllowance` | Its faults last 1 s, and not 700 ms. A request for the next block can so get the one after in a fault's first second, which stays within the manual's second from the arrival (bug 4101). |
| `TestAPauseAndItsEndOutliveAllLogs`, `TestASuccessorThatHasAddedAChainGetsANewGroup` | Their recoveries now need `--lose-chain-blocks` (bug 4247). What they assert is unchanged, and another test shows when no flag is needed. |
| The upgrades, `TestLife`, and the simulation's networks of an older release | They begin at release 6. No run of whole nodes has the rules of release 5 or payouts from before the cashbook any more, but for the test of the first formats. Unit tests still have them. |
| `make test` | The networks no longer run beside the unit tests. Their limits are the same, but they meet less of that chance load. |

## What is as strict, or stricter

| test | change |
| --- | --- |
| The clients' tests | They run on a virtual clock, and in Go on a network in memory. Limits and cases are the same. Their WebSockets now meet a small server of the tests, so only the end-to-end tests join them to the real one. |
| `TestAbandonedHandshakesDoNotKeepAClientFromDialing` | It uses the same connections without the timer for silence, so only the caller's cancellation can end a handshake. |
| The look-ups' tests, the checker and the simulation | They expect `paid` for a broken promise with a leg that has not missed. The checker rejects `paid` for an honored one, and the simulation `broken` beside such a leg. |
| `promiseAsQuayLags` | It had relied on bug 4029. It now demands that no receipt comes as delivered. |
| The simulation's halt of a chain with a surety | Users hurry just before it, and more stories have it. That adds promises at risk, and excuses none. |
| The simulation's operator | It signs typed data, gives `--own-host`, and expects a surety at the new key (bugs 4028, 1563 and 4376). |
| The forwarder's time limits | They allow one tick of 5 ms, in place of 100 ms. |
| The gateway's fake leader | By default it promises a block that is never due. The test of bug 4029 has the due ones. |
| The gateway's tests of stalls | They check how far a request is dated back, and the pipeline's tests that such a request is refused. |
| `TestALegOnARemovedChainIsNotCalledMissedAfterARecovery` | The fate is `Forgotten`, and still not missed. |
| The repeat of `add-chain` | It succeeds and changes nothing, and one with other terms fails (bug 4058). |
| Imports with ether at a vault | They succeed (bug 4085). |
| The index of pruned blocks | The test of its horizon has gaps between its tables, and a new one has the neighbours (bug 4032). |
| `TestARelayCannotForgeLegs` | The forged leg is encrypted under the right key. |
| Stock geth after `leave`, and the archive's test | Geth gets no flag for the scheme. The archive also loses its node's disk. |
| `refusedNothing`, and the bench's reading of balances | They print more, or go on after a failed call, and judge the same. |
| Two new tests that later fixes changed | The restart beside a sick replica is played three times. An anchor with no readable slot must fail the start and stay whole (bugs 4331 and 4330). |
| Two tests that are gone | That of a hand-over's allowance has a wider successor. The expected failure of bug 3124 became a test of the book. |
| The script of bug 4066 | It adds `--lose-chain-blocks`, and still fails if a call is lost. |
| The script of bug 4037 | It runs these clients against nodes of releases 5 and 6, with the same checks. So it shows nothing about this release's nodes, and the fix is in the clients. |

The other changes only follow new names and signatures.

## Guarantees

| guarantee | verdict |
| --- | --- |
| G23, G24, G29, G40 | Stronger, or as strong. |
| G39 | **Weaker.** The receipts that an override has lost are bounded once their key lapses, and void if it had lapsed before. Bug 4002 shows that no rule can tell them from a thief's. G1 still promised 7 days with no bound, and now names this one. |
| G52 | **Weaker.** Its limits close a chain with a surety "whatever G17 to G22 say", and while most members are down. That has neither a proof nor a decision, and left out the failover of members of release 6, against G28 and G30. It is now [bug 4303](../bugs/4303-a-surety-closes-its-chain-in-an-outage.md), which is open. |

## Bugs

No bug became a `limit`. The limits of bugs 433, 442, 701 and 1565 are narrower than before.

Three were called fixed, although their files admit the same harm. They are now partly fixed, each with a test that is expected to fail: 4046, 4056
and 4086.

These stay fixed, with a doubt:

- What is left of bug 4012 is open as bug 4261.
- Bugs 3000, 4014 (through 4265) and 4039 last, wholly or in part, until `finish-upgrade`.
- After the fix of bug 4060, its case still refused 67 of 23,106 requests, on four shared cores. An earlier run without the reader refused none.
- The causes of bugs 4101, 4108 and 4302 are known only from unit tests and reading, since the failed runs' logs were not kept.
