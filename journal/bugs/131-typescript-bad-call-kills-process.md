# 131. In the TypeScript SDK, one call with `data: null` ends the process

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A `TypeError` escaped as an unhandled rejection, and the account's pipeline stopped for ever.
- **Cause:** The pipeline first read a call outside its error handling.
- **Fix:** `send` checks a request before it queues it, and reads null as a field that is left out. Bad arguments give
  the reason `malformed`.
- **Cost:** none
- **Test:** "a bad call fails alone, and with a reason" in the SDK, which fails without the fix. The tester's script now
  passes.
