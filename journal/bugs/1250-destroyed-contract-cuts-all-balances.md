# 1250. A contract that destroys itself cuts every balance of a leaving chain

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** One user paid 90 ether to an address, and got it back from a contract that was created and destroyed
  there. `remove-chain` then demanded `--abandon`. With that, another user got 69.2 of his 100 ether, and 62.3 went to an
  address without a key.
- **Cause:** The table of an EVM chain does not know what contracts spend. The command asked geth only about addresses
  with code.
- **Fix:** It asks geth for the balance of every address that has signed nothing, at the block that it has followed to.
- **Test:** `TestALeavingChainMovesWhatItsOwnersReallyHave`.
