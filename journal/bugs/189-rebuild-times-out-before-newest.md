# 189. A rebuild gives up on the sequencers' logs before it has their newest transactions

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With full logs and a link of 400 Mbit/s, a chain on an old disk lost the newest transactions, which
  all three sequencers held.
- **Cause:** The transfers had 10 s in all, and send the oldest transactions first.
- **Fix:** A transfer that makes progress has no time limit until a majority of the sequencers have delivered. The
  others then get 10 s more.
- **Cost:** A rebuild takes as long as a majority of the sequencers need to send the chain's transactions in their logs.
- **Test:** `TestARebuildWaitsForSlowLogsButNotForASingleStraggler`, which fails without the fix. The tester's script
  now passes.
