# 2168. A chain kept restarted members down with a made-up height

- **State:** fixed
- **Found by:** a run of the old scripts
- **How it showed:** The script of bug 1396 failed again: a chain reported block 1,000,000 beside a true attestation,
  and no member led.
- **Cause:** The fix of bug 1861 took every claim without a proof for silence.
- **Fix:** From release 5 on, a chain saves each attestation first (bug 1854), so a claim beyond its own attestation is
  ignored. A chain that forges one, or shows none, still counts as silent (bugs 1850 and 1861).
- **Cost:** None.
- **Test:** `TestAChainThatClaimsMoreThanItsAttestationHoldsUpNoElection`, which fails without the fix.
