# 4903. An old copy of a gateway's directory erased the receipts that it had saved

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4703, which had caused it
- **How it showed:** With `backup/gateway-1` among the remains, the successor's gateway got that copy's empty file. So 396 wallets' lost promises got no verdict and no penalty.
- **Cause:** `recover` copied the file from each directory in turn, and the last one won. It also passed a damaged file on without a word.
- **Fix:** It merges the files, and stops at one that it cannot read.
- **Cost:** The successor's gateway may claim receipts that are judged already, which changes nothing.
- **Test:** `TestNoCopyOfAGatewaysDirectoryHidesTheReceiptsOfAnother`. It uses the new function, so only the check's script was seen to fail without the fix.
