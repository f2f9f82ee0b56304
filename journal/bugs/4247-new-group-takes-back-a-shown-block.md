# 4247. A new group takes back a block that wallets were given, with no flag

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A payment had its receipt. After a power cut that took two members' disks and the chain's, its block was another.
- **Cause:** A chain shows a block once settlement's log has it, and the plan looked only at the anchors of whole settlement blocks.
- **Fix:** It reads the anchors of the logs too. Unless the best log has all that most members had, a chain without a current disk needs
  `--lose-chain-blocks`, and the plan says why. No disk has that block then, so nothing could keep it.
- **Cost:** Such a recovery needs the flag even if no block was sealed at that moment. Two tests give it.
- **Test:** `TestANewGroupTakesNoShownBlockBackUnasked`.
