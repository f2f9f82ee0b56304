# 4737. `remove-chain` goes ahead without a backup

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** Only the manual advised one. A recovery from an earlier backup, without the chain's disk, paid 57 of 57 honored receipts in bug 2403.
- **Cause:** The command did not know of backups.
- **Fix:** On a public network on other hosts it needs `--backup DIR` or `--no-backup`. It makes the backup once the chain has left, when the record has every verdict, and before it
  says to stop the chain's node. `status` also points out a last backup that is over a day old. No command can make up for backups that are not made.
- **Cost:** A script that removes a chain with `--config` needs one of the flags.
- **Test:** `TestAPublicNetworkNeitherMakesNorLosesEther` fails without the fix.
