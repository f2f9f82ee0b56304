# 4922. A dump, a key or a certificate that Windows has saved is refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `add-chain --import` said that a true dump "does not begin as the output of geth dump does". `chains.json`,
  `operator.signer` and `ca.crt` failed too.
- **Cause:** They were read as bytes, so a byte-order mark or UTF-16 was not decoded.
- **Fix:** The dump, and all keys, certificates and lists of a configuration, go through `textfile`. A file with a password is still
  read as bytes, since keys are encrypted with those.
- **Cost:** none
- **Test:** `TestADumpThatWindowsSavedIsImported` and `TestKeysCertificatesAndChainsThatWindowsSavedAreRead`
