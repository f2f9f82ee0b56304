# 2740. A gateway dies if a waiting request gets its promise after the gateway has given it up

- **State:** fixed
- **Found by:** an independent check of the receipt's new path
- **How it showed:** On real processes: `keelhaul fault stall sequencers --for 6s`, and 0.3 s into the stall one `keelhaul_promise` whose
  `min` is four blocks beyond the open one. It got `outcome_unknown`, and when its block opened, the gateway ended with a nil dereference.
  It needs no `waitFor`. Later it also killed a gateway under the ordinary load of 40,000 requests a second, as the sequencers came back from an outage of 20 s.
- **Cause:** `takeWaited` puts an empty request in the place of a ticket that nobody waits for. `finishFrame` then asks `AwaitedChains` about
  its tag, which in a real gateway is a nil pointer. The tests' tags are numbers, and the other users of such a request look at `hasResult` first.
- **Fix:** `finishFrame` passes over a request that has its result, before anything looks at it. Only a deferred one still keeps its place.
- **Test:** `TestThePromiseOfAWaitThatWasGivenUpIsIgnored`.
