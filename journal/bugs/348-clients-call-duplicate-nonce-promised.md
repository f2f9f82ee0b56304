# 348. Both clients say that a nonce is promised, if a bundle uses it twice

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Such a bundle was refused with "that nonce is promised already", and the advice not to repeat the
  payment. The nonce was free. After a lost answer, the bundle ended in `outcome_unknown`.
- **Cause:** Bug 220 was fixed in the gateway's text, which the clients replace. They took any nonce that is too low and
  not final for one that is promised.
- **Fix:** Unless one of its transactions is in a block, a request that uses a nonce twice gets the gateway's refusal as
  it is. No copy of it can be admitted.
- **Cost:** none
- **Test:** `TestANonceThatARequestUsesTwiceIsNotCalledPromised` and its counterpart in the SDK, which fail without the
  fix.
