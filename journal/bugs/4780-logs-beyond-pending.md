# 4780. Logs up to `pending` from a block beyond it are empty, and no error

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `eth_getLogs` with a `fromBlock` beyond the head and `toBlock: "pending"` gave `[]`. Up to `latest` it is `malformed`.
- **Cause:** That range never compared its ends.
- **Fix:** It is `malformed` if it starts after the newest block that has a leg, or that a send would get.
- **Cost:** none
- **Test:** `TestLogsUpToPendingStartAtNoBlockBeyondIt`
