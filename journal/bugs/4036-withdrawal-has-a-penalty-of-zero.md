# 4036. A withdrawal is promised with a penalty of 0, and `keelhaul withdraw` then fails

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While other promises took all of a chain's surety, a withdrawal got a promise without cover. The client rejected the
  receipt, and the command exited with 1, although the ether had moved.
- **Cause:** The book lets a deposit's penalty fall to nothing, and took any lone transfer to the vault for a deposit. The clients took
  `already_known` for a refusal.
- **Fix:** From release 7 on, a withdrawal keeps the floor, and gets `exposure_limit` as other requests do. The clients take such a receipt
  as their own, which covers the time before `finish-upgrade`.
- **Cost:** A withdrawal needs cover to be on sale.
- **Test:** `TestAWithdrawalKeepsTheFloorOfItsPenalty`.
