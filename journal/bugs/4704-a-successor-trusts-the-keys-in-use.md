# 4704. By default a successor pays without limit for the keys that were in use

- **State:** partly fixed
- **Kind:** attack
- **Known issue:** Unless `recover` gets `--stolen` or `--fund`, the thief of a signing key that was still in use can take a successor's free collateral, and leave it in debt. No later order limits that key (G39).
- **No test:** `TestAThiefCannotUseUpWhatTheHoldersOfOtherKeysReceiptsAreOwed` shows the flag's effect. The default has no right value to assert.
- **Found by:** an independent review
- **How it showed:** By reading. The plan names those keys.
- **Cause:** A thief's receipts look like the honest ones of the same key; see [bug 445](445-restore-retires-a-key-before-its-claims.md).
- **Fix:** For a key that was replaced and not retired, `apply` stops until it gets `--fund` or `--trust-replaced-keys`. The other keys have no fix. A default bound must pay all honest claims, or users would bear the operator's loss. The open penalties can reach the escrow in each lost block, so that bound is the
  escrow times the lost blocks, which protects nothing. A lower one also lets a thief crowd out the honest holders. The predecessor had the same exposure to an
  active key, which is [bug 38](038-operator-takes-unreserved-collateral.md). A `retire-signer --stolen` that moves a predecessor's key under the fund needs a new
  rule of the record, and was not tried.
- **Cost:** A recovery in the middle of a change of keys needs one more flag.
- **Test:** `TestNoSuccessorTrustsAReplacedKeyUnasked`. It uses the new flag, and so was not run without the fix.
