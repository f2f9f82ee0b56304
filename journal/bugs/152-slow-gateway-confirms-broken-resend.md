# 152. A gateway whose clock is slow confirms a wallet's resend of a broken promise

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the gateway's clock 5 s behind, the resend returned the hash, no new promise was made, and the
  payment never landed.
- **Cause:** The gateway took a promise for unbroken while its own clock was before the promised seal.
- **Fix:** For a promise that the call has not won itself, the gateway asks the chain whether the block has sealed, and
  whether the transaction landed. Its clock plays no part.
- **Cost:** Each repeat of a wallet's transaction takes one or two reads of the chain.
- **Test:** `TestAResendGetsANewPromiseAtAGatewayWhoseClockIsSlow`, which fails without the fix. The tester's script now
  passes.
