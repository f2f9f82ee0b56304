# 671. A flood that waits for its answers is shed only after several seconds

- **State:** open
- **Found by:** [an independent check](../runs/changed-tests-check.md#the-test-of-overload)
- **How it showed:** On two busy cores, 32 connections sent requests of 512 KB, each after its last answer. Shedding
  began after 2 to 8 s, where G16 said about one. Light requests waited for up to 1.3 s, and none was refused. With the
  race detector it can take over a minute. One such run, with a heavier flood than the test's, refused 34 light requests.
- **Cause:** Such a backlog cannot grow, and only swings. The load shedder measures a fall from the last peak, so about
  half of its reviews take a dip for a fall, and do not count towards overload.
- **Fix:** None. A new peak could count all reviews since the last one. But a second failover during the first one's
  backlog would then look like overload, and be refused. We did not try it.
- **Cost:** none
- **Test:** `TestABacklogThatOnlySwingsIsShedWithinASecond` is expected to fail.
- **Known issue:** A flood that waits for its answers can slow other clients for several seconds before it is refused.
  On very slow nodes, light requests can be refused too.
