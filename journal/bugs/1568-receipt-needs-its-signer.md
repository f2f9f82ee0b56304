# 1568. A receipt could not be fetched again while its signer was down

- **State:** fixed
- **Found by:** a review of the documented limits
- **How it showed:** The look-up gave only the promise.
- **Cause:** Only the signer kept the signature.
- **Fix:** A leader sends its signatures to the other sequencers ten times a second. Its successor signs what those lack.
- **Cost:** Followers write 97 bytes for each batch too. A sequencer does not fetch the signatures that it has missed while
  it was down.
- **Test:** `TestALeaderFillsItsHolesAndSharesItsSignatures`
