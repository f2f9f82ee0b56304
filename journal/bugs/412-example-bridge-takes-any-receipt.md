# 412. The example bridge credits a deposit under anyone's receipt, however old

- **State:** fixed
- **Found by:** an independent tester, by reading the code
- **How it showed:** In a test, a stranger had a deposit credited under a receipt whose beneficiary was the depositor.
  Nothing checked its deadline, so the promise could have broken long before, and the money have been spent elsewhere.
- **Cause:** A contract cannot see settlement, so the guide says to check the deadline off chain, and to put a leg of
  one's own first. But anyone could call `accept`, and so pass by these checks. The guide's own example made the
  depositor the beneficiary.
- **Fix:** Only the relayer, who deployed the contract, may call `accept`. In the example it asks for the promise
  itself, with its own leg first, so the SDK checks the beneficiary. The deadline was left over, as bug 467.
- **Cost:** The example trusts its relayer for these two checks, and the relayer pays for one more transaction. The
  library is unchanged.
- **Test:** "a stranger cannot present a receipt, whose promise may be broken or pay the stranger" in
  `contracts/test/bridge.test.js`, which fails without the fix.
