# 1861. Members pass over a chain whose attestation they cannot check

- **State:** fixed
- **Found by:** a review
- **How it showed:** By reading, and then in a unit test. Rolled-back members counted a chain as heard, and ignored its
  later block, if the certificate of its proof had been revoked or had expired, or if the proof was torn.
- **Cause:** A proof that failed was taken for a proof of a lie.
- **Fix:** A chain that claims a later block without a valid proof counts as silent, until it is waived.
- **Cost:** A lying chain needs a waiver. It could have had the same effect by keeping silent.
- **Test:** `TestWhichWitnessesAnElectionNeedsAndBelieves`, whose rows for bare and forged claims expected an election
  before.
