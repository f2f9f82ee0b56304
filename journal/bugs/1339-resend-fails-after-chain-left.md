# 1339. The flags that `send` printed for a resend failed once the chain had left

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The resend of a paid request exited with 1.
- **Cause:** `--block` looked only among the open chains, and `pruned` counted as a refusal.
- **Fix:** `--block` looks among the request's own chains. With `--tx`, `pruned`, an outage or a busy gateway exits with 3.
- **Cost:** None.
- **Test:** `TestAResendOutlivesItsChain`
