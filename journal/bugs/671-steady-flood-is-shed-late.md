# 671. A flood that waits for its answers is shed only after several seconds

- **State:** fixed
- **Found by:** [an independent check](../runs/changed-tests-check.md#the-test-of-overload)
- **How it showed:** On two busy cores, 32 connections sent requests of 512 KB, each after its last answer. Shedding
  began after 2 to 8 s, where G16 said about one. Light requests waited for up to 1.3 s, and none was refused. With the
  race detector it can take over a minute. One such run, with a heavier flood than the test's, refused 34 light requests.
- **Cause:** Such a backlog cannot grow, and only swings. The load shedder measures a fall from the last peak, so about
  half of its reviews take a dip for a fall, and do not count towards overload.
  It also reviewed only after an answer, so it saw the troughs, and counted a long wait as one review. And while a large
  request waited for its answer, each light answer led to a review that took a third of the free capacity.
- **Fix:** A review judges the peak since the last one. A backlog that comes back counts the reviews of its dip, unless
  the leader stalled in between. While the capacity shrinks, a review waits until as much is answered as the largest
  request. With only these, a trace still showed 2.5 s of overload that was not shed. So a wait between two long backlogs
  now counts for up to six reviews, and four short reviews cancel a bad one, where one did.
- **Cost:** Bursts that keep the backlog too long and rising for over a fifth of the time now count as overload.
- **Test:** [Another rule](../standing-queue.md) has since replaced the reviews. Light clients no longer wait behind such a
  flood, which is refused within about 3 s: `TestAFloodOfLargeRequestsBearsItsOwnCost`.
