# 2820. A distant leader backs its gateways up, and then keeps the lead because they are backed up

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 40,000 requests a second, a leader that was 80 ms away kept the lead in two runs of three, and one that was
  150 ms away in all three. It served 6,600 to 21,000 a second, and the rest was refused for as long as the fault lasted (G58).
- **Cause:** A gateway that had its whole budget under way was taken for a sign of overload, in which only stalls counted against the
  leader. But a receipt of over 260 ms uses up the budget at an ordinary load. The older rule acts only from 450 ms of a commit.
- **Fix:** In overload, queues excuse 100 ms of the leader's round trips and writes. The rest counts.
- **Cost:** A leader whose own links queue for over 50 ms may now make way in overload. Its handicap limits that to one round of
  the replicas in a minute. Three floods of 200,000 a second moved nothing.
- **Test:** `TestAnOverloadedLeaderMakesWayIfQueuesDoNotExplainItsDelay`, which fails without the fix. In
  [three runs](../runs/check-of-who-leads.md), all six such leaders made way.
