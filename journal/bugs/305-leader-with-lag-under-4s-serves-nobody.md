# 305. A leader whose links from the gateways lag by 2 to 4 s keeps the lead, and answers nobody

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a lag that grew to 2.5 s, 30 of 30 requests were promised, and ended in `outcome_unknown`.
- **Cause:** The fix of bug 285 took a round trip of up to 4 s for useful. A gateway starts a new session after 2 s, and
  discards the old one's answers.
- **Fix:** A link is useless beyond 2 s.
- **Cost:** A leader that overload keeps 2 s behind for 5 s hands over too. One whose lag grows to just under 2 s stays,
  and serves fewer requests a second.
- **Test:** `TestALeaderHandsOverIfItsAnswersComeAfterTheGatewaysHaveGivenThemUp`, which fails without the fix. The
  tester's script now passes.
