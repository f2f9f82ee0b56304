# 2126. An estimate that waits gets its wallet's next transaction refused

- **State:** open
- **Found by:** an independent tester
- **Kind:** slow or stopped
- **Known issue:** On an EVM chain with slots of 4 s or more, the estimate of a payment to a new address can wait so
  long that its wallet's next transaction gets `nonce_too_high` (G43).
- **How it showed:** On an EVM chain with slots of 4 s or more, a wallet called a contract, and then sent a payment to a
  new address together with another call. That call got `nonce_too_high`. Release 4 took it.
- **Cause:** The payment's estimate waits for the first call's block, which may create the recipient. The book waits
  only 3 s for its nonce.
- **Fix:** The gateway [forwarded the send again](../second-forward.patch) once the estimate went on. That was undone: with
  slots of 8 s, a send was then admitted after its wallet had timed out. Without the wait, a payment to a contract that the first call creates gets too little gas,
  and fails. The book could wait for up to a slot instead, which is a new rule of admission.
- **Test:** `TestAnEstimateDoesNotOutlastTheWaitForItsNonce` is expected to fail.
