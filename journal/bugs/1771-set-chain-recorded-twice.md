# 1771. A repeated `set-chain` was recorded twice

- **State:** fixed
- **Found by:** a review
- **How it showed:** Only by reading. The command advises the repeat after an unknown outcome.
- **Cause:** It did not compare the terms with the chain's.
- **Fix:** It sends nothing if the chain has those terms.
- **Test:** `TestARepeatedSetChainHasNothingToDo`
