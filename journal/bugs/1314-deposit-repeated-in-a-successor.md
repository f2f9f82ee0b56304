# 1314. A deposit that was repeated in a successor was paid twice

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The repeat with `--nonce 0` cost another 400 ether.
- **Cause:** The successor kept the deposit, but no trace of it.
- **Fix:** The inheritance and the plan list such deposits, and `notes.json` has each transfer's nonce. A repeat finds its
  deposit there. Without a note it stops at an equal one, and says so.
- **Cost:** An optional item in the inheritance.
- **Test:** `TestADepositThatASuccessorHasKeptIsNotPaidAgain`
