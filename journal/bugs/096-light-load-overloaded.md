# 96. A nearly idle gateway refuses almost half of a client's requests as `overloaded`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 80 ms to the leader, over 600 of 1,500 requests of 2 KB were refused, at 100 a second.
- **Cause:** The backlog that is always allowed was limited to two units for each request, so with larger requests any
  backlog counted as too long.
- **Fix:** A backlog of 4,096 units is always allowed, as the documents say. The test of a flood of large requests, for
  which the limit was made, passes unchanged.
- **Cost:** None.
- **Test:** `TestALongRoundTripAloneIsNotOverload`, which fails without the fix. The tester's script
  now passes.
