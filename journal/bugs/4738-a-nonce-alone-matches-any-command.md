# 4738. `collateral --nonce` takes another command's equal transaction for its own

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** Without `--tag`, the command reported success and did nothing if any equal transaction had that nonce.
- **Cause:** It signed the tag 0, which matches every tag.
- **Fix:** Such runs share a tag of their own, so they still repeat each other. If another run has the nonce, the command exits with 3 and says what to do. `--any-tag` asks for the old match.
- **Cost:** Whoever repeats a run without the tag that it printed needs `--any-tag`.
- **Test:** `TestANonceAloneRepeatsNoOtherCommandsTransaction` fails without the fix.
