# 1763. The repeat of a paid deposit exited with the code of a refusal

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While settlement was down it exited with 1, so a script could start anew and pay twice.
- **Cause:** Failures before the sending were returned as they were, also with `--nonce`.
- **Fix:** With `--nonce` they exit with 3, and say to keep that nonce.
- **Cost:** None.
- **Test:** `TestARepeatedDepositThatReachesNoMemberIsNotCalledRefused`
