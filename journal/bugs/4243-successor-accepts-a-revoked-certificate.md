# 4243. A successor accepts the certificate that `remove-chain` has revoked

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The removed team's node was that chain's node again.
- **Cause:** The chain came back, and its name left the list of revocations.
- **Fix:** Each certificate of that name before the new one is revoked. So are those of a chain that is wholly lost.
- **Cost:** None.
- **Test:** `TestAChainThatComesBackHasNoOldCertificateAndMayHaveAnyName`.
