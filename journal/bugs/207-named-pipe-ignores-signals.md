# 207. `keelhaul send --out PIPE` and `verify --network PIPE` ignore SIGTERM

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With no other end to the pipe, both outlived two signals. `send` had paid and printed nothing.
- **Cause:** The fix of bug 133 covered only the read of the receipt.
- **Fix:** These uses of a file are abandoned half a second after a signal too. `send` then prints the receipt and exits
  with 3.
- **Cost:** A command that waits for a file ends half a second after the signal.
- **Test:** `TestACommandThatWaitsForANamedPipeCanBeInterrupted`, which hangs without the fix. The tester's script now
  passes.
