# 3103. A call without jumps runs on after its turn has ended

- **State:** limit
- **Found by:** an independent check of results and pruning
- **How it showed:** A contract made 380 calls in a row, each of which multiplied ten points of BLS12-381. Its client left a gateway after 150 ms. The engine spent 2.6 to 2.8 s of processor time
  on `eth_call`, `debug_traceCall` and `eth_simulateV1`, and 3.3 s on a like `eth_estimateGas`, while the next call had its turn. So a client that sent such calls and left could take
  more of the engine's cores than the limits allow. With a loop in place of the row it spent 1.0 s. No flood of them was sent.
- **Cause:** The library's EVM looks at its cancellation only in `JUMP` and `JUMPI`. The node ended a turn when it closed the call's connection, and not when the engine had stopped.
- **Fix:** The node closes only the connection's sending side, which cancels the call too. The turn lasts, and is charged to its client, until the engine has closed the other side. The
  client's answer does not wait for that. Searches of logs do the same. On the real engine, a row of 14,000 calls of `ecrecover` took 533 ms. Canceled after 50 ms, it kept
  its turn for 500 ms, and a loop for 51 ms.
- **Weighed:** A limit in the engine would make the next call wait within its own 2 s, and be blamed for the timeout.
- **Cost:** While the engine hangs, a canceled call keeps its turn for 10 s.
- **Test:** `TestACanceledCallKeepsItsTurnUntilTheEngineHasStoppedIt`.
- **Limit:** The rest lies in go-ethereum: such a call runs until its gas is used, in its turn. The library makes its own EVM for an estimate and a simulation, and offers no other way to
  stop that. A hook could stop `eth_call` and traces at their next call, but a client that means harm would send the others.
