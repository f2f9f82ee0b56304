# Review of the tests of the faster path

An independent check read every change from 40516146 to 36902085 that alters or deletes a line of a test, harness or judge.

## Looser

| Change | How | What makes it as strict |
| --- | --- | --- |
| 805bc558: stories with delayed sequencers have no false frame | A dozen tests lose a fault that breaks their bound. After a sudden delay of 320 ms, 60 starts gave gaps of up to 2.0 s without a false frame. With one forced, all 60 exceeded 3 s, by up to 1 s. At 450 ms the gaps were 2.8 and 5.9 s. 40516146 gives the same, so no regression is hidden, but no test or known issue has the miss. | Force the frame in a test of its own, as an expected failure. The old stories also pass again as they were. |
| 805bc558: `TestStalls` counts one more event in its extra seeds | Slightly: the mixed scenarios need no longer reach it. The judge is the same. | Undo it. The first 200 ordinary seeds reach the event 8 times. |
| d2d45c9e: the tests of a limping gateway give the client one URL, not two | No test has a client that was given both leave a limping one and return. The old Go test now fails 9 times in 20, by design: a client may settle at either. | A crowd that is given all gateways leaves and returns. That passed 15 times in 15. The SDK needs the same test. |
| The simulated recovery adds `--trust-pages` whenever the plan names a lone signer | A recovery that needs this flag without cause passes. The cases are counted, but nothing checks the count. | Allow it only after a fault that explains it. Not tried. |

Since then, the first two changes are undone, and both clients have the crowd's test. The last row stands.

## As strict

| Change | Why |
| --- | --- |
| The gateway's models of overload | No bound was widened and no case deleted. Bugs 26 and 3363 became ordinary assertions, the second at 90% instead of 80%. The model now runs the leader's real grants. |
| The deleted `budget_test.go` | `room_test.go` has all its steps. "A whole budget gives out 10 of 10" became the first step, since a grant is not marked as cut. |
| The load generator | Its schedule, timeout, tally and audit are unchanged, and it never waits for a nonce. Its clients do behave better: they leave an overloaded gateway, and ask for doubtful nonces. The tests of overload use `--stay`, which prevents the first. Compare two releases with one generator. Its order of failover does not follow the seed. |
| 9cb554a3: `crowd_test.go` | The same bound, without a race in the count, and one more assertion. |
| c30dd591: `quickest_test.go` | Six more phases. |
| Bugs 4106 and 4301 | Expected failures became assertions. |
| The shop's earnings; the roots in `carry_test.go` | Still exact. The first adds the fees, and the second leaves out the new checksums. |
| Random disks | They get a second signature, as real ones do. Their general damage spares it, as it spares the pages. |
| The lane for the catch-up | Its test runs unchanged among the units. |
| The benchmark of the Go client | It reports the first round apart, so its percentiles are not comparable with older ones. |

## The older models have a heartbeat every millisecond

They always had, but the grants now travel in it, and a sequencer sends one every 25 ms. At 25 ms, five of them fail. Three of those
fail at 40516146 too. The other two are leads:

- `TestNobodyWaitsLongInAFloodOfTheLargestRequests`: 45 honest calls are refused as the flood begins.
- `TestAFailoverIsNotOverloadButASlowLeaderIs`: 98% of the capacity is served, where 99% is asked.

## Tests that depend on speed or chance

- `TestWipedNodesComeBackAfterPruningAndAReplayAgrees` keeps real time, and shares its cores again. It is the likeliest to fail.
- `TestASuccessorPaysALateClaimFromItsPredecessorsDisk` keeps real time, with blocks of 100 ms. If its wait of three minutes runs out, it goes on silently.
- The crowds of both clients draw without a seed, on a virtual clock. Each of the five Go tests passed 15 times in 15 on a busy host.
  The SDK's were not run. The bound of "rest", no refusal and no move, has no slack.
- The two tests that clients and connections spread draw without a seed, with wide margins.
