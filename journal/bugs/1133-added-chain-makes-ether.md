# 1133. An added chain repeats the genesis allocation

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it would show:** Each `add-chain` gives the addresses in `alloc` their ether again, and it can be deposited.
- **Cause:** `Genesis.FundingOf` treated all chains alike.
- **Fix:** From release 4 on, a chain joins a public network unfunded.
  [The journal](../conservation.md) has the alternatives.
- **Test:** `TestAnAddedChainMakesNoEtherFromRelease4On`.
