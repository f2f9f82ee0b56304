# 1355. The wait for a credited payout failed with `pruned` after 16 more

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An account paid 20 recipients, and its first 4 waits failed.
- **Cause:** The record kept 16 payouts of each account.
- **Fix:** From release 5 on, it keeps a further 16,384 of all accounts together, and `keelhaul_getPayouts` finds one by its
  nonce. Beyond those, and for a predecessor's, the answer is still `pruned`, and the command exits with 3. A statement
  could not replace that, since its rows have no nonce or block.
- **Cost:** Up to 3 MB in a checkpoint.
- **Test:** `TestAPayoutIsFoundAfterItsAccountHasMadeManyMore`, `TestAWaitFindsAnOldPayoutAndPassesAGatewayThatIsCutOff`,
  `sdk/test/outcomes.test.ts`
