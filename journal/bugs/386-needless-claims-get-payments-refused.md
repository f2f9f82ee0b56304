# 386. At over half of its rate, a client that waits for each verdict at a gateway reads none, and has payments refused

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** With the public limits, a Go client made 300 payments a second, and called `WaitVerdict` for each.
  After some seconds it read no verdict, and a tenth of its payments got `rate_limited`. At 250 a second only the
  verdicts stopped. 150 a second worked.
- **Cause:** A payment and one poll take two units, so such a client needs all of its 500 units a second, or more. A
  wait that gets no poll through in 3 s claims its promise, which takes a unit too. Payments and claims then leave
  nothing for polls, which get only the spare rate (bug 358), so every later promise is claimed as well. The SDK has the
  same design.
- **Fix:** Once a client waits for 32 promises of one beneficiary, these waits share a *feed*: a stream of that
  beneficiary's promises and one of its verdicts, which take about four calls a second. A promise in the first is not
  claimed, and a verdict in the second ends its wait. Events are matched by the promise's hash. Each wait still polls,
  and claims after 3 s what neither a poll nor the feed has shown, so a feed that fails loses nothing. With the public
  limits and 20 s of payments from one account, 450 a second now get no refusal, and each verdict comes within 5 s. At
  300 a second from ten accounts, the Go client had 858 of 6,000 refused, and now has none. Since bug 449, only waits of
  the last 4 s count toward a feed. The figures here are from before that.
- **What remains:** A gateway filters a stream by one beneficiary, and a client runs at most 16 feeds. The waits for
  other beneficiaries, and those that begin after their verdict, need a poll each, as before. At 300 payments a second
  from 30 accounts, none was refused, but verdicts took up to 27 s. From hundreds of accounts, nothing has changed. An
  unfiltered stream would bring 10 MB of verdicts a second at full load. Delaying claims, or giving them only the spare
  rate, would let a hidden promise's window close, as in bugs 312 and 344. Such a client needs an API key, or settlement
  members for its waits.
- **Cost:** A client's feeds take up to about 64 units a second of its rate, and make its node scan each new block for
  their events. At 200 payments a second from 25 or 100 accounts, which worked before, the slowest verdict took 5.3 s
  instead of 4.3 s, in one run each.
- **Test:** `TestManyWaitsForOneBeneficiaryNeedNoPollAndClaimOnlyWhatIsHidden`, and "many waits for one beneficiary need
  no poll, and claim only what is hidden" in the SDK, which fail without the fix.
  `TestVerdictsAreReadAtAGatewayWhoseRateClaimsUseUp` shows what remains, and is expected to fail.
