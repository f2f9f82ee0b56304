# 133. `keelhaul verdict` and `claim` ignore Ctrl-C and SIGTERM while they wait for standard input

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The commands went on waiting after both signals.
- **Cause:** The signals were caught, and the read did not watch for them.
- **Fix:** The read of `verify`, `verdict` and `claim` is abandoned at a signal, and signals are not caught while the
  arguments' files are opened.
  Two other uses of a file were missed: see bug 207.
- **Cost:** none
- **Test:** `TestACommandThatWaitsForItsInputCanBeInterrupted`, which hangs without the fix. The tester's script now
  passes.
