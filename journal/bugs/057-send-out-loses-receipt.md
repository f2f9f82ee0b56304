# 57. `keelhaul send --out` pays, then fails on a bad path, and the receipt is lost

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The payee got the ether, the command exited with 1, and the receipt was nowhere.
- **Cause:** The command opened the file only after it had sent, and did not print the receipt if the write failed.
- **Fix:** It checks the file before it sends, without changing it. It saves before it prints. After any later failure
  it prints the receipt, says not to repeat the request, and exits with 3.
  With a named pipe that nobody reads, the receipt could still be lost: see bug 207.
- **Cost:** A new exit code.
- **Test:** `TestSendCallsNoGatewayIfItCannotSaveTheReceipt`, which fails without the fix. The tester's script now
  passes.
