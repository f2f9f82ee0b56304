# 278. After its clock is set back, a gateway that had restarted eight times has its node tokens refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Until its next restart, the other nodes limited the gateway like one anonymous address, and its
  users' reads failed.
- **Cause:** The fix of bug 40 kept the eight runs of a sender with the latest starting times, and refused every earlier
  one.
- **Fix:** A receiver keeps the windows of the eight runs that came last, and the highest number of 4,096 more. Any
  run's next token is accepted, and no used one.
- **Cost:** Some hundred KiB for a sender that has restarted thousands of times. Beyond that, an overheard token of a
  forgotten run buys one call, as after the receiver's restart.
- **Test:** `TestNoOtherRunLocksASenderOut`, which fails without the fix. The tester's script now passes.
