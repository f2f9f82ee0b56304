# 86. A stream of all future events skips those that happen while its first call fails over

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Streams that began during a fault skipped their first events, with no error.
- **Cause:** A stream had no position until its first page came, and a node starts at its own present.
- **Fix:** If the first page comes over 200 ms after the stream was opened, both clients go back through the settlement
  blocks by the time that has passed, and start there. A page without a cursor is rejected.
  A step of settlement's clock could still make a stream skip: see bug 212. So could a block within the 200 ms: see
  bug 252.
- **Cost:** Such a stream may begin with events from a block or two before it was opened, and reads one block for each
  second of the delay.
- **Test:** `TestAStreamStartsWhereItWasOpened` and its counterpart in the SDK, which fail without the fix. The tester's
  script now passes.
