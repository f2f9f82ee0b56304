# 114. A small `tuning.silence_limit` stops every promise

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 2 ms, no request got a receipt, and `status` reported health.
- **Cause:** The setting was also used as the length of a pause of the event loop, so every idle tick counted as a
  pause, and put proposals off again.
- **Fix:** A pause has a constant of its own, `shortestPause`, with the setting's default.
- **Cost:** none
- **Test:** `TestASmallSilenceLimitDoesNotStopProposals`, which fails without the fix. The tester's script now passes.
