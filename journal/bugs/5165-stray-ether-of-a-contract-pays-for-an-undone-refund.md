# 5165. A contract's stray ether pays for an undone refund

- **State:** open
- **Kind:** loss
- **Known issue:** If a successor undoes stray ether that was refunded, surviving stray ether can pay for that in the operator's place, unless a held withdrawal shows whose it is (G51).
- **Found by:** the search for the kind of [bug 5164](5164-a-held-withdrawal-pays-for-an-undone-refund.md)
- **Cause:** The record has only the sum of what contracts have paid to the vault, and a refund does not name its payment. So a recovery cannot tell whether the undone
  ether was the refunded one. The same holds for a held withdrawal that the logs have dropped, or whose sender has had a refund of other ether.
- **Fix:** None was built. Charging the operator for every fall of the stray sum would also charge it for undone ether that was never refunded. The record could keep the block of each payment, and a refund could name one.
- **Test:** `TestAContractsStrayEtherDoesNotPayForAnUndoneRefund` is expected to fail.
