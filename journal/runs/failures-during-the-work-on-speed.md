# Tests that failed during the work on speed

This is every failure of a landed test that we saw from 40516146 on, with its cause. It leaves out those of unfinished changes, before they landed.

| what failed | cause | what we did |
| --- | --- | --- |
| seed 4 of the whole simulation | [bug 4501](../bugs/4501-slots-without-a-leader-reopen-closed-blocks.md) | fixed |
| `TestTheRecoveriesOfTheReleaseBeforeStayGood` | bug 4617, which a fix of a loss had caused | fixed |
| `TestALeaderThatIsSlowMostOfTheTimeMakesWay` | [bug 4551](../bugs/4551-a-leader-that-is-often-slow-keeps-the-lead.md) | fixed |
| `TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins` | [bug 4507](../bugs/4507-a-false-frame-after-a-sudden-delay.md), which some stories draw | open |
| `TestStalls` | no seed had reached a rare event: [bug 4552](../bugs/4552-two-tests-rest-on-a-rare-draw.md) | open |
| `TestAGatewayCannotNameAFalseSender` hung | [bug 4508](../bugs/4508-a-test-of-the-checker-could-hang.md) | fixed the test |
| `TestACrowdDoesNotAmplifyAFloodOrAnOutage`, once in 15 runs | it reset its counts at the instant of the first call, and counted only that call's attempt | fixed the test |
| `TestATrieNodeThatTheCommitMissesIsDamage`, with a data race | it also deleted a system contract's trie, and two of go-ethereum's workers then note their errors without a lock | the test deletes one trie; the library's race remains |
| two cases of `TestOverloadFigures`, on the code before the grants | not known: three cases shared one machine, and the output was not kept | nothing |
| the audit's limit on gaps, in four runs of independent checks | probably the host, whose load average was 120 to 200; like runs on idle cores were clean | nothing |
| two audits with about 50,000 beneficiaries left balances unread | probably 7 ms for each `keelhaul_getPayouts`, against 90 s in all | nothing |
