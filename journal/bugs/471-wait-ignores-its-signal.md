# 471. In an outage, the SDK's `waitForVerdict` ignores its signal for a minute

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With settlement down and 100 other waits, a wait whose signal aborted after 1 s ended after 60 s.
- **Cause:** A wait looked at its signal only when its poll got a turn, and in an outage each poll keeps its turn for
  10 s. The streams had the same mistake.
- **Fix:** A wait or a stream fails as soon as its signal aborts. A read that is under way still runs to its end.
- **Cost:** none
- **Test:** "an abort ends a wait and a stream whose reads are under way" in the SDK, which fails without the fix. The
  tester's script now passes.
