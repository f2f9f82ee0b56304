# 1134. A founding or changed chain has another's fee recipient, and no surety

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it would show:** Its team makes it lag, and collects the penalties, within G14.
- **Cause:** Only a chain that joined was given an empty surety.
- **Fix:** From release 4 on, a founding chain is too, and `set-chain` and `finish-upgrade` ask for the surety first.
  [The journal](../conservation.md) has the alternatives.
- **Test:** `TestNoChainHasAnothersFeeRecipientWithoutASurety`.
