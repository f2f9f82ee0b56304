# 1405. Slow readers held twice the memory limit

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 56 WebSockets that each read a block of 8 MB held 1,789 MiB.
- **Cause:** A message kept its results beside their encoded copy, and a result kept the spare capacity of its buffer.
- **Fix:** Results are dropped once they are encoded, and trimmed if they have much to spare.
- **Cost:** One more copy of a result with over an eighth to spare.
- **Test:** `TestAResultIsNotKeptWhileItsCopyIsWritten`
