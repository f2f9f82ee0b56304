# 1140. A resend of a paid request gets `unknown_chain` once its chain is forgotten

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **How it would show:** A client gets no answer, and resends over 70 s after the chain has left. `unknown_chain` tells it that no
  copy was ever promised, so it pays again elsewhere.
- **Cause:** The fix of [bug 1042](1042-resend-refused-after-removal.md) only put off the moment at which the book forgets the
  nonces. The same held for a closed chain whose accounts an override had left in doubt.
- **Fix:** Without the nonces, the book says `pruned`. Both clients report that as `outcome_unknown` if an earlier attempt had no
  answer. Keeping the nonces would count a dead chain against `max_accounts` for ever. `outcome_unknown` from the book would
  advise a resend that can never help, and a new reason would be unreadable to a gateway of release 3.
- **Cost:** A new request for such a chain gets `pruned` too. The message says that the chain has been removed.
- **Test:** `TestTheBookForgetsTheAccountsOfAChainThatHasLeft`, `TestAForgottenChainLeavesAnUnknownOutcomeUnknown`
