# 295. `admin override` reports a failure, and takes effect later

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With settlement down, the command said after two minutes that no sequencer had taken the lead. One
  did as soon as settlement was back.
- **Cause:** The sequencers had the override, which nothing takes back. The command's error spoke only of its wait.
- **Fix:** Once the command has begun to send the override, every error says that the outcome is unknown, that the
  override may still take effect, and what to do.
- **Cost:** none
- **Test:** `TestAnOverrideThatWasSentAndIsNotConfirmedHasAnUnknownOutcome`, which fails without the fix.
