# 1351. A replaced transaction was told to wait a slot or two

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Its promise broke, another transaction used its nonce, and its resend got `sender_recovering`.
- **Cause:** The gateway gave that reason for every broken promise that the book had not renewed.
- **Fix:** The answer is `nonce_too_low` once [the resolver](../resolver.md) finds the nonce spent.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`
