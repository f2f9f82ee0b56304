# 2002. A successor cut a removed chain's balances by an advance, and collected that too

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 500 ether and 6 wei were in no place.
- **Cause:** Nothing remembered whose balances were cut, and each share was rounded down.
- **Fix:** The chain owes the rest, and pays it as the advance is settled. An advance comes out of its own account's balance
  there first. The operator's is prepaid on any chain, since it has signed the payout.
- **Cost:** A field in the checkpoint.
- **Test:** `TestASettledAdvanceGoesToTheOwnersOfItsRemovedChain` failed before the fix.
