# 1416. geth could not start in a directory with a long path

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** It ended with "bind: invalid argument".
- **Cause:** geth cleans the flag with the socket's relative path, and then joins it to the directory. It also expands
  `$NAME` in that directory.
- **Fix:** The path stands in geth's settings file. A directory with a `$` is refused, with the reason.
- **Cost:** None.
- **Test:** `TestGethStartsInADirectoryWithALongPath` and `TestGethStartsInADirectoryWithADollarInItsPath`.
