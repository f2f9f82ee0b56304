# 4227. In Go, a slow `OnSigned` lets a whole batch expire before it is sent

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** With a callback of 80 ms, none of 256 payments was made.
- **Cause:** Each request's blocks were named as it was signed, and a batch left only once all of it was signed.
- **Fix:** The requests that are signed leave once the first of them has waited for a second.
- **Cost:** None.
- **Test:** `TestASlowOnSignedLetsNoRequestOfItsBatchExpire`.
