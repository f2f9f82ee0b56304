# 1521. A stolen key does harm after its retirement, and the operator's cannot be changed

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** attack
- **In short:** A stolen signing key still binds for up to 210 blocks after its retirement.
- **Known issue:** A stolen signing key still binds for deadlines up to 210 blocks after `retire-signer --stolen`, and nodes' keys are
  not encrypted (G39).
- **How it showed:** A retired signing key binds for 900 more settlement blocks. The genesis fixes the operator's key, and
  nodes' keys are not encrypted.
- **Cause:** A receipt does not prove when it was signed.
- **Fix:** The operator's key [can be replaced](../operator-key.md), and a stolen signing key leaves the list at once.
- **Still open:** If a retirement voided any receipt that a client had accepted, the operator could escape its claims (G39),
  and a thief can sign an equal one.
  [A retirement that acts at once](../retirement-at-once.patch) was tried. This bug's test then held, but honest receipts got
  `invalid_receipt`, and `TestARetiredKeyBindsForWhatItCouldSignWhileListed` failed. Encrypting keys was not tried.
- **Test:** `TestOnlyThePresentOperatorOrdersAnything` and `TestAStolenKeyBindsOnlyForWhatClientsCanHaveAccepted`.
  `TestARetiredKeyTakesNoCollateral` is expected to fail.
