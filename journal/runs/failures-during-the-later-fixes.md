# Failures during the later fixes of release 7

These are the tests and scripts that failed after `7915909b`, except in the middle of an edit. The machine had a load of 35 to 160 on 32 cores for most of that time.

| what failed | cause | outcome |
| --- | --- | --- |
| `TestAStufferCannotShutOthersOut`, once | The clients' default limit had fallen to 100 gwei, below that chain's honest suggestion. | [Undone](../bugs/4776-a-gateway-can-charge-10000-base-fees.md). |
| `TestAJoinedChainKeepsItsHistoryThroughFaultsAndLeaves`, twice in its first drafts | Pebble ends the engine with a panic if a compaction meets damage, and a local network restarts no node by itself. | The test restarts the engine, as systemd would. |
| The same, in one of two later runs | The engine reported its damage after the round in which the test looked for it. | [Fixed in the test](../bugs/4990-a-late-report-of-damage-hangs-a-test.md). |
| A test in `record/query`, in 84 of 100 runs | It raced the store's pruning. | [Fixed in the test](../bugs/4700-a-test-of-pruning-raced-the-store.md). |
| Seed 78 of the whole simulation | The judge of sureties read blocks that were pruned. | [Fixed in the judge](../bugs/4745-the-suretys-judge-reads-pruned-blocks.md). |
| Seed 1031 | The judge left out promises that only a gateway had claimed. | It judges them. |
| Seed 139, and `TestASuccessorPutsAllEtherWhereItBelongs` | The judge demanded the wrong answer of [bug 4921](../bugs/4921-a-lost-verdict-reads-unknown.md). | It demands the right one. |
| `TestASuccessorFindsAndListsThePromisesThatItHasJudged`, once | Its setup did not wait for the node's first proof. | It waits. |
| `TestAnAccessListTellsHowItsCallFails`, once | A loop on the default gas took over the engine's 2 s. | [Fixed in the test](../bugs/4781-access-list-test-races-a-timeout.md). |
| The test of `pack`, for 43 minutes | It expected the earlier defaults. | It expects the new ones. |
| `TestSeeds`, twice, and one seed of the clocks | They ran out of time at the lowest priority. | Smaller searches passed, and that seed passed alone. |
| One of 12 seeds of a trial with twins' gaps | By reading, the judge read pruned promises. | The trial was not kept. |
| Seed 26, in the first full run | In a flood, reads began too late. | [Fixed](../bugs/4905-reads-begin-too-late-in-a-flood.md). |
| The fault schedules at full load | See [their runs](schedules-of-release-7.md). | Open. |

## The scripts of the independent checks

All 96 scripts for the bugs of release 6 ran on `fc66c83a`, with release 6 as the older program. 93 held. Those of bugs 4070 and 4071 showed their bugs, and hold since the fixes.
That of bug 4066 cannot run as it is, since `leave` now refuses without settlement. Later fixes need `--accept-fork` in two of them, and perhaps `--no-backup` in five. They were not run again.
