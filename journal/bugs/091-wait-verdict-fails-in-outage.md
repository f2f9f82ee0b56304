# 91. `WaitVerdict` fails with `claim_expired` in an outage, for a promise that was honored

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the oracles down, `keelhaul verdict --wait` failed for an old promise.
- **Cause:** Both clients claimed after 3 s without an answer, and took the refusal as final.
- **Fix:** They still claim, but a refusal is final only if the verdict could be read. The error has one reason.
- **Cost:** none
- **Test:** `TestARefusedClaimIsNotFinalWhileTheVerdictCannotBeRead` and its counterpart in the SDK, which fail without
  the fix. The tester's script now passes.
