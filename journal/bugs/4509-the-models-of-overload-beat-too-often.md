# 4509. The older models of overload hear a heartbeat every millisecond

- **State:** open
- **Kind:** weak test
- **Known issue:** The older models of overload get grants every millisecond, and not every 25 ms. At the true pace five miss their bounds, such as by 45 refusals of honest calls as a flood of the largest requests begins (G16).
- **Found by:** [an independent check](../runs/review-of-the-tests-of-the-faster-path.md)
- **Cause:** They always did, but [the grants](../grants.md) now travel in the heartbeat. Three of the five also fail at that pace without grants. The other two are not traced.
- **Fix:** None was tried. The newer models have the true pace.
- **No test:** Set `beatEvery` to 25 in `newLoadModel` to see it.
