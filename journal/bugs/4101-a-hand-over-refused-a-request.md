# 4101. The removal of a sequencer refused a request

- **State:** fixed
- **Found by:** CI, and an independent check found the cause
- **How it showed:** `TestReplicasComeAndGoAndNothingIsRefused` had one request refused as `unavailable`, against G31. The other tests
  that allow no refusal had failed likewise on busy hosts. The logs of those runs were not kept, so the cause is shown by unit tests.
- **Cause:** A request with `maxBlocksAhead` gets a second for its way into the book, unless the gateway knows of a fault. Three things
  took that second away from a healthy network. At the end of every hand-over, the successor's heartbeat cleared the note of the
  hand-over before the next `Flush` had noted the new leader. A gap of 250 ms in the heartbeats, or any stall of the gateway, counted
  as a fault, and a busy host makes both. And a leader that was to be removed gave its successor only 240 ms, so a slow one cost
  several attempts, each with a pause.
- **Fix:** The allowance depends on one immutable value, the last heartbeat, and the flag for having a leader is gone. Only a fault that
  has already lasted for the allowance's own second takes it away. A removal is as patient as `admin hand-over`. The refusal now
  says that the request's blocks have closed, and the tests print each refused request with that message.
- **Cost:** In the first second of a real fault, a request for the next block can be promised the one after, within the documented
  second from its arrival. A delay of over a second still refuses it, since its terms win (bug 1333).
- **Test:** `TestARequestKeepsItsAllowanceThroughAHandOverAndAnyShortGap` and `TestALeaderThatIsRemovedWaitsForASlowSuccessorOnce`.
  `TestARequestThatAFaultDelaysGetsNoAllowance` now uses faults of 1 s in place of 700 ms, and drives the gateway itself.
