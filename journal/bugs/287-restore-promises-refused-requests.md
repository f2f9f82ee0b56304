# 287. Sequencers restored from a backup make promises of requests that they had refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A backup held five requests that were later placed anew and refused. After the restore they became
  promises for a sealed block, and were paid.
- **Cause:** The basis of bug 255 moved only with a promise, and travelled only with legs and statements.
- **Fix:** Pings give the chains a basis too: the last entry that placed requests anew, or had the first requests of a
  term. A log that ends before it wins no unanimous election. As with a promise, a witness must have heard of it: a
  chain does so within 25 ms, and stores it with its next legs or checkpoint.
  Bug 302 showed that this was not enough, and changed it.
- **Cost:** A new field in a message. Such a backup needs an override, even if no promise has followed it.
- **Test:** `TestABackupThatWouldPromiseARefusedRequestDoesNotServe`, which fails without the fix. The tester's script
  now passes.
