# 162. When a gateway is down, the Go client and the commands print the user's API key

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A failed call's error held the URL with its `?key=`.
- **Cause:** The errors of `net/http` and of the JSON-RPC client quote the whole URL.
- **Fix:** They quote it without its query.
- **Cost:** none
- **Test:** `TestErrorsDoNotQuoteTheAPIKey`, which fails without the fix. The tester's script now passes.
