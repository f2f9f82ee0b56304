# 4508. A test of the leader's checker could hang

- **State:** fixed
- **Found by:** `TestAGatewayCannotNameAFalseSender`, under the race detector, with an earlier start of the check, and also without that if AVX-512 is off
- **Cause:** The test's node has no event loop, so its checker blocks after one batch. If that began between the test's two frames, the second was never checked.
- **Fix:** The test queues both frames before the checker starts. Its assertions are unchanged.
- **Test:** That one, which then passed ten times.
