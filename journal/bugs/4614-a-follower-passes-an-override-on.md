# 4614. A follower passes an override on, although its leader has come back

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test. The command repeats its order for 30 s. If a sequencer returns meanwhile and leads, its followers still passed the order on,
  which ends a log that serves, and breaks its open promises.
- **Cause:** The fix of bug 4074 stopped only a sequencer that serves, since `--without` may give up a follower's leader.
- **Fix:** The request names the sequencers that are not given up. A follower of one of those leaves the order to its leader.
- **Cost:** One field in the request, and one in the status. The command leaves the first out while any sequencer runs release 6, which would refuse it.
- **Test:** `TestAFollowerPassesNoOverrideOnUnlessItsLeaderIsGivenUp`, `TestAnOverrideNamesTheSparedSequencersOnlyToThoseThatKnowOfThem`
