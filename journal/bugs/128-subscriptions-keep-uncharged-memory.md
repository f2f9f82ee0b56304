# 128. A subscription keeps up to 1 MiB of its parameters, uncharged

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One address kept 639 MiB alive with padded filters, against a limit of 256.
- **Cause:** The stream's closure kept all the parameters, and oracles ignored unknown members of the filter.
- **Fix:** The stream keeps only its topic. An unknown member of a cursor is `malformed`, so a misspelt `from` or
  `beneficiary` is no longer dropped silently. Relayed parameters are no longer escaped for HTML, which could make them
  six times as large.
- **Cost:** None.
- **Test:** `TestASubscriptionKeepsOnlyItsTopic`, `TestAMisspeltMemberOfACursorIsRefused` and
  `TestARelayedParameterKeepsItsSize`, which fail without the fix. The tester's script now passes.
