# 2146. An advance takes the balance of a chain that was removed after its payout

- **State:** open
- **Found by:** an independent tester
- **Kind:** loss
- **Known issue:** In a successor, an advance can take the balance of a chain that lost blocks removed after its payout
  (G51).
- **How it showed:** Lost blocks had removed two chains, and only the second one's balances survived. A user had paid out
  its 1,000 ether from the first, and got 0 of its 1,000 from the second.
- **Cause:** Known balances settle an advance before lost ones do. No disk says when a balance came back.
- **Fix:** None. [An attempt](../refund-by-block-times.patch) let lost balances refund each payout that is older than the
  chain's last block, and this bug's test then held. But a chain seals on while its balances move, and for as long as it
  has not heard of its removal. `TestAChainThatSealsOnAfterItsRemovalReturnsNoBalanceTwice` then failed: lost balances
  paid 500 wei where 200 were proven, and the rest may be others'. A refund out of only what would go to nobody, as for
  bug 2151, has not been tried.
- **Test:** `TestAnAdvanceTakesNoBalanceOfAChainThatWasRemovedLater` is expected to fail.
