# 132. One wrong field in `keelhaul_network` crashes the program that uses the Go client

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain with the ID 0 caused a panic on the pipeline's goroutine.
- **Cause:** The client did not check the chains that a gateway described.
- **Fix:** A description with the chain ID 0, or with other chains than before, is a bad answer, and the next gateway is
  asked. A leg on an unknown chain is rejected before its sender is recovered.
- **Cost:** none
- **Test:** `TestAGatewayThatMisdescribesTheChainsIsLeft`, which fails without the fix. The tester's script now passes.
