# 4028. After the upgrade, release 5's `remove-chain` ends an EVM chain's contracts without `--abandon-contracts`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It saw no contract in a chain that had pruned.
- **Cause:** The guard was only in the command, and members took any command's order.
- **Fix:** From release 6's rules on, members refuse every order that is not signed as typed data, and name the remedy. The rules stay, since old
  records have such orders.
- **Cost:** A program that signs in the old form must change.
- **Test:** `TestAMemberTurnsAwayTheOrdersOfOlderTools`.
