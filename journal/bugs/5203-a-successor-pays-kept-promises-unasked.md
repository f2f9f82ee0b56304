# 5203. A successor's gateways claim promises that were honored and stay executed

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 4703](4703-a-lost-promise-needs-a-holder.md)
- **How it showed:** A recovery had a backup, and the intact directories of the gateway and of a chain that had pruned. All 64 transactions stayed executed, and 56 of their promises were paid unasked.
- **Cause:** `recover` gave the gateways each receipt beyond the surviving record. A successor counts a leg as missed if no disk has its block's list of transactions.
- **Fix:** `recover` asks the inheritance about each receipt, and leaves out one that would be paid only for that reason. That holds for those from before an override too. The plan says so.
- **Cost:** If such a promise did break, and no cashbook has its payment, only its holder can claim it, as in release 6.
- **Test:** `TestNoGatewayClaimsAReceiptOnlyBecauseItsBlockIsPruned`
