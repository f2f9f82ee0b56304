# 1409. A wait for a payout never ended at a gateway that was cut off

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It lasted until the cut was healed, although a second gateway was healthy.
- **Cause:** A gateway without a leader answers `keelhaul_slots` with a `finalBlock` of 0, so no attempt failed.
- **Fix:** An answer that is behind, and in which no chain accepts, sends the wait to the next gateway.
- **Cost:** None.
- **Test:** `TestAWaitFindsAnOldPayoutAndPassesAGatewayThatIsCutOff`, `sdk/test/outcomes.test.ts`
