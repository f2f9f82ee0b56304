# 3120. The operator can take a user's withdrawal as its own deposit

- **State:** fixed
- **Found by:** an independent check, by reading, and then on a public network of real processes
- **How it showed:** The operator announced a user's signed withdrawal of 10 ether as the funding of a deposit. The promise was honored, the
  escrow rose by 10 ether, and the user got nothing.
- **Cause:** A deposit's funding could be any transfer to the vault, and an announced one counted as nothing else. The operator sees each
  withdrawal first. Release 5 had no such hole, since no user paid the vault for itself.
- **Fix:** From release 6 on, a transfer with a withdrawal's data funds no deposit. That also covers one that the book refuses, as for its size.
- **Test:** `TestTheOperatorCannotTakeAWithdrawalAsADeposit`
