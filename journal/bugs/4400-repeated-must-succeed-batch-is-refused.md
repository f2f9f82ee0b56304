# 4400. A repeated batch with `mustSucceed` is refused as `unavailable`

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4281, which had caused it
- **How it showed:** One sender repeated 100 requests that all had their promises, and 50 were refused after 4.5 s.
- **Cause:** A leg that cannot run, as for a used nonce, was called `unavailable` like an outage. So its trial waited 100 ms for word of a
  restart, and held its sender's line and its place in the lane.
- **Fix:** The chain's own answer has a type, `api.UnfitLegs`, and goes to the book at once.
- **Test:** `TestARepeatWhoseLegsCannotRunGoesToTheBookAtOnce`
