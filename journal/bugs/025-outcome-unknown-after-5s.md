# 25. `outcome_unknown` comes later than G16's 5 s

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** By reading: a request that was sent again behind a younger one expired only with that one.
- **Cause:** Requests expire from the front of their queue, and a new session put deferred requests first, whatever
  their age.
- **Fix:** A new session sends the unanswered requests in the order of their arrival.
- **Cost:** None.
- **Test:** `TestARequestThatIsSentAgainWithYoungerOnesExpiresOnTime`, which fails without the fix.
