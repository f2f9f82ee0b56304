# 222. Invalid UTF-8 in a binary WebSocket message comes back in a text message

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The answer to a binary message was a text message that was not UTF-8, which RFC 6455 forbids.
- **Cause:** The fix of bug 14 checked only text messages, but an answer repeats parts of any call, such as its id.
- **Fix:** Every message must be UTF-8, as JSON must. One that is not closes the socket with status 1007.
- **Cost:** none
- **Test:** `FuzzSocket`, whose reference now asks the same of binary messages, and which fails without the fix.
