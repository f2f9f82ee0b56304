# 3103. A call without jumps runs on after its turn has ended

- **State:** open
- **Kind:** attack
- **Known issue:** On an EVM chain, a call, estimate, trace or simulation whose code has no jump is not stopped when its client leaves, or after its 2 s. It runs until its gas is used, which can take 3 s, while
  the next call has its turn. So a client that sends such calls and leaves can take more of the engine's cores than the limits allow, and delay its blocks.
- **Found by:** an independent check of results and pruning
- **How it showed:** A contract made 380 calls in a row, each of which multiplied ten points of BLS12-381. Its client left a gateway after 150 ms. The engine spent 2.6 to 2.8 s of processor time
  on `eth_call`, `debug_traceCall` and `eth_simulateV1`, and 3.3 s on a like `eth_estimateGas`. With a loop in place of the row it spent 1.0 s. No flood of them was sent.
- **Cause:** The library's EVM looks at its cancellation only in `JUMP` and `JUMPI`. The node ends a turn when it closes the call's connection, and not when the engine has stopped.
- **Fix:** None was tried. The node could keep the turn until the engine has answered, but would then need another way to cancel. Or the engine could limit how many such calls run at once.
- **Test:** `TestACallWithoutJumpsStopsOnceItIsCanceled`.
