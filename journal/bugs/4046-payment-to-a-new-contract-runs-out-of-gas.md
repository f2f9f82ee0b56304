# 4046. A payment to a contract that the same client has just created is signed with 21,000 gas, and fails

- **State:** partly fixed
- **Kind:** wrong answer
- **Known issue:** If a contract's promised creation has not run within 250 ms, a payment to it is estimated at 84,000 gas, and fails if it needs more.
- **Found by:** an independent check
- **How it showed:** With legs that took 150 ms to reach their chain, 9 of 9 such payments ran out of gas.
- **Cause:** The estimate of payments waited for no leg, and so looked for code in a state that lacked the promised creation.
- **Fix:** It answers at once only for recipients that have a nonce and no code. For any other it waits 250 ms for the promised
  legs, and gives 84,000 gas if they have not run by then. A recipient with code is estimated after all of them.
- **Cost:** Each estimate of payments asks the leader for its last leg. While slow contracts hold an engine up, a payment to an
  unused address waits 250 ms, and with its spare gas it does not count as a plain transfer for the reserve. The engine has a new
  method, so it is upgraded before its node.
- **Test:** `TestAPaymentWhoseRecipientAPromisedLegMayCreateGetsGasToSpare`.
  Its last step is expected to fail.
