# The Go client's errors quote the API key

- **State:** fixed
- **Found by:** an independent tester, by reading
- **How it showed:** A failed call's error held the URL with its `?key=`.
- **Cause:** The errors of `net/http` and of the JSON-RPC client quote the whole URL.
- **Fix:** They quote it without its query.
- **Cost:** none
- **Test:** `TestErrorsDoNotQuoteTheAPIKey`, which fails without the fix.
