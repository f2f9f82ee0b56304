# 1131. Ether that is sent to the deposit vault unannounced is lost

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it would show:** A wallet's transfer to the vault gets a promise, and nobody is credited.
- **Cause:** Admission did not know which deposits were announced.
- **Fix:** From release 4 on, the book refuses every other transaction to the vault.
  [The journal](../conservation.md) has the alternatives.
- **Test:** `TestAPublicNetworkNeitherMakesNorLosesEther`, `TestSeeds`.
