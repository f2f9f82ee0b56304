# 386. At over half of its rate, a client that waits for each verdict at a gateway reads none, and has payments refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the public limits, a Go client made 300 payments a second, and called `WaitVerdict` for each.
  After some seconds it read no verdict, and a tenth of its payments got `rate_limited`. At 250 a second only the
  verdicts stopped. 150 a second worked.
- **Cause:** A payment and one poll take two units, so such a client needs all of its 500 units a second, or more. A
  wait that gets no poll through in 3 s claims its promise, which takes a unit too. Payments and claims then leave
  nothing for polls, which get only the spare rate (bug 358), so every later promise is claimed as well. The SDK has the
  same design.
- **Fix:** Once a client has 32 waits that began in the last 8 s, they share a *feed*: a stream of their
  beneficiaries' promises and one of their verdicts, which take about four calls a second. A promise in the first is not
  claimed, and a verdict in the second ends its wait. Events are matched by the promise's hash. Each wait still polls,
  and claims after 3 s what neither a poll nor the feed has shown, so a feed that fails loses nothing. At first each
  beneficiary had a feed of its own, which caused bug 449, and did not help a client with many accounts. A gateway's
  `keelhaul_getEvents` now takes a list of beneficiaries, as an oracle's does, so one feed serves all. With the public
  limits, a Go client that waited for every verdict for 15 s had these results, in one run each:

  | payments a second | accounts | a feed for each: refused, slowest verdict | one feed: refused, slowest verdict |
  | --- | --- | --- | --- |
  | 300 | 200 | 309, 26 s | 0, 3.5 s |
  | 450 | 30 | 2,951, 21 s | 0, 3.9 s |
  | 350 | 600 | not run | 0, 5.1 s |

- **The rest:** Waits that begin after their verdict need a poll each, and a long list of beneficiaries is charged for its
  size. So polls, events and claims now each have [a rate of their own](../crowds.md#rates), at every node.
- **Cost:** A feed takes 4 units a second of its client's rate, or about 18 for every 100 beneficiaries, and makes its
  node scan each new block for their events. The list caused bugs 485 and 486.
- **Test:** `TestManyWaitsNeedNoPollAndClaimOnlyWhatIsHidden`, "many waits need no poll, and claim only what is hidden"
  in the SDK, and `TestAReaderWithAListOfBeneficiariesGetsTheirEventsInOrder`, which fail without the fix.
  `TestWaitingForVerdictsHasRatesOfItsOwn` checks the separate rates.
