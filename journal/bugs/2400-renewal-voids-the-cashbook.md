# 2400. A renewal of the certificates made a recovery ignore intact pages

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After `key certificate` and `key revoke`, a recovery from a backup and the chains' disks undid 96 of 177
  final transfers. The plan said that no intact cashbook had their payouts.
- **Cause:** A signature under a revoked certificate counted as none. So did that of a removed member, or of an earlier
  authority.
- **Fix:** The plan stops if such a certificate has signed a later cashbook than it has, and names it. No disk says whether it
  was stolen, so the operator decides, with `--trust-pages` or `--ignore-pages`.
- **Cost:** Whoever writes a chain's disk can make a plan stop once, with a certificate of their own.
- **Test:** `TestALaterCashbookUnderAFormerCertificateIsNeverLeftOutInSilence` failed before the fix.
