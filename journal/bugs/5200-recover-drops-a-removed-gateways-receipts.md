# 5200. `recover` drops the receipts of a gateway that the configuration does not list

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 4703](4703-a-lost-promise-needs-a-holder.md)
- **How it showed:** A wallet paid through a gateway that was then removed. A recovery from an older backup got that gateway's directory and undid the payment, but nobody claimed the penalty.
- **Cause:** `recover` merged only the directories of the gateways in `network.toml`. One that was added after that copy of the file was left out too.
- **Fix:** The successor's first gateway takes the receipts of all such directories.
- **Cost:** That gateway makes their claims, and keeps them on its disk until then.
- **Test:** `TestASuccessorClaimsTheReceiptsOfAGatewayThatItDoesNotList`
