# 4704. By default a successor pays without limit for the keys that were in use

- **State:** partly fixed
- **Kind:** loss
- **In short:** The thief of a signing key that was in use can take a successor's collateral.
- **Known issue:** Unless `recover` gets `--fund`, the thief of a signing key that was still in use can take as much as a successor's first collateral, even after `retire-signer --stolen`. Before that order it can also leave the successor in debt (G39).
- **Found by:** an independent review
- **How it showed:** By reading. The plan names those keys.
- **Cause:** A thief's receipts look like the honest ones of the same key; see [bug 445](445-restore-retires-a-key-before-its-claims.md).
- **Fix:** For a key that was replaced and not retired, `apply` stops until it gets `--fund` or `--trust-replaced-keys`. The other keys have no fix. A default bound must pay all honest claims, or users would bear the operator's loss. The open penalties can reach the escrow in each lost block, so that bound is the
  escrow times the lost blocks, which protects nothing. A lower one also lets a thief crowd out the honest holders. The predecessor had the same exposure to an
  active key, which is [bug 38](038-operator-takes-unreserved-collateral.md). From release 7 on, a later `retire-signer --stolen` puts a predecessor's key
  under the fund, also in a further successor. The order names no lower amount, since the operator could then end any honest claim at will.
- **Cost:** A recovery in the middle of a change of keys needs one more flag. After the order, a thief can use up the fund, and the key's honest holders then get nothing.
- **Test:** `TestNoSuccessorTrustsAReplacedKeyUnasked` uses the new flag, and so was not run without the fix. `TestALaterOrderPutsAPredecessorsKeyUnderTheFund` and the next two
  fail without the new rule, and `TestASuccessorsOperatorCanCallAnOldKeyStolen` runs the command on real processes. `TestAThiefOfAKeyInUseTakesNothingFromASuccessor` is expected to fail.
