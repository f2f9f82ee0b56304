# 1120. On a busy host, requests waited 2 s in a gateway while the leader had room

- **State:** fixed
- **Found by:** double.json, in [the figures of release 3](../runs/figures-of-release-3.md)
- **How it showed:** The p99 was 610 to 1,974 ms, where release 2 had 247, and 1 to 5% were refused.
- **Cause:** Each gateway shrank its budget whenever the round trip exceeded a target of its own. After a hiccup of the disk,
  one had a fifth of the others' budget, which was too little for its load. Turns then left all of its queue to its busiest
  connections.
- **Fix:** Only a flood cuts the budget, and aged requests leave the queue out of turn. See [the journal](../budget.md).
- **Test:** `TestALeaderThatIsLateButKeepsUpIsNotHeldBack`, `TestTheBusiestConnectionDoesNotBearAllOfABacklog`
