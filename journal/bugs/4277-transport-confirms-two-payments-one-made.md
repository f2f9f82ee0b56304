# 4277. With `keelhaulTransport`, two equal payments are both confirmed, and one is made

- **State:** fixed
- **Found by:** a tester of the fixes
- **How it showed:** Two wallet clients of one key signed the same transaction at once, and both got its hash.
- **Cause:** The transport's first version turned "already known" into the hash. No client can know that the earlier copy was its
  own, even after a lost answer.
- **Fix:** It throws an `AlreadySentError`, which has the hash and says what is true in both cases.
- **Cost:** A retry that has worked still ends in an error.
- **Test:** `sdk/test/transport.test.ts`.
