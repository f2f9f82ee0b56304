# 213. A host name outside ASCII makes the operator's commands panic

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `admin replace --host é.example` panicked for a gateway that serves TLS.
- **Cause:** A certificate cannot hold such a name, and the commands did not check for it.
- **Fix:** `init`, `replace` and `add-gateway` refuse it.
- **Cost:** none
- **Test:** `TestAHostIsANameThatACertificateCanHoldOrAnAddress`, which fails without the fix.
