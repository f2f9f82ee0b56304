# 458. A stream of the SDK throws a bare `TypeError` for a wrong `signal`

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** `watchPromises({ signal: {} })` threw an error without a `reason`, against K6. So did
  `watchVerdicts`.
- **Cause:** A stream gave a reason only to the errors of its reads, while other actions do so for all errors.
- **Fix:** The streams convert their errors as the other actions do, so this one is `malformed`.
- **Cost:** none
- **Test:** "a wrong argument is malformed, and an abort keeps its reason" in the SDK, which fails without the fix.
