# 4306. A panic on the event loop's own goroutine hangs the node, and is never printed

- **State:** fixed
- **Found by:** a dump of the goroutines of the sequencer of bug 4305
- **How it showed:** The process stayed up and not ready, so no supervisor would have restarted it.
- **Cause:** The loop's deferred clean-up waited for the lock that the panicking actor still held.
- **Fix:** Only a return runs that clean-up. The lock stays held, so nothing runs on the half-changed state.
- **Test:** `TestAPanicOfTheActorLeavesTheLoopAndDoesNotHangIt`
