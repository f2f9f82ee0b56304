# 4928. Each page of a settlement block decodes the whole block

- **State:** fixed
- **Found by:** [measuring each read](../cost-of-each-read.md)
- **How it showed:** At 20,000 requests a second, each page took 5 ms and 5 MB more than at 2,000. A page of a statement could decode
  1,024 blocks, one for each claim.
- **Cause:** Only the six newest blocks stayed decoded, and a statement counted a block as one place.
- **Fix:** The last two large blocks that queries have read stay decoded. A page of a statement ends after eight blocks with claims.
- **Cost:** The memory of two more blocks. A statement with many claims has more pages.
- **Test:** `TestThePagesOfABusyBlockShareOneDecoding` and `TestAPageOfAStatementReadsFewWholeBlocks`
