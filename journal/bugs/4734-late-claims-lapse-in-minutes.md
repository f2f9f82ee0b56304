# 4734. By default, late claims lapse within minutes at full load

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** No oracle was an archive unless it was started as one, so every node pruned the record at 2,560 MiB, whatever room its disk had.
- **Cause:** One fixed bound served for members and oracles.
- **Fix:** `init` gives a public network `oracle_disk_percent = 75`. Its oracles then keep all of `retain_for`, which is a week, until their file system is that full or has 16 GiB free, and give
  the space back as other files grow. An archive by default was rejected: it stops when its disk is full, its memory grows for ever, and a lone one makes look-ups `unavailable` while it is away.
- **Cost:** Up to 1 TiB of disk and about 500 MB of memory for each oracle, and its start reads more indexes. Networks for tests, and so the benchmark, do not get the setting. Nor does an upgraded one, unasked.
- **Test:** `TestAnOracleKeepsItsBlocksWhileItsDiskHasRoom` and `TestOnlyAPublicNetworksOraclesUseTheirSpareDisk` fail without the fix.
