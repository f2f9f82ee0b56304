# 286. If settlement's answers arrive late, promises get short deadlines

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a lag of 11 s, the deadline was 19 blocks after the seal instead of 30, and kept promises were
  paid.
- **Cause:** A sequencer took a status's age from its arrival.
- **Fix:** The age counts from the latest question that was answered, or from the first sight of the height if that is
  earlier. A sequencer that passes a status on gives that age with it. The time on the way between two sequencers is not
  counted, which matters only if the leader has no quicker source.
  Bug 314 was the same mistake in the chains.
- **Cost:** A new field in a message, and each status is passed on twice. If it is the questions that lag, deadlines are
  that much longer, and requests are refused once every link to settlement lags by 15 s.
- **Test:** `TestADeadlineAllowsForTheTimeThatAStatusWasOnItsWay`, which fails without the fix. The tester's script now
  passes. The statuses in older tests now repeat the time of their question, as real ones do.
