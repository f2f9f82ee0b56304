# 1371. A minimum penalty of zero was read as the whole penalty

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A transfer got `penalty_too_low`, and a bound bundle `bundle_required`.
- **Cause:** The log could not tell a zero from an absent field.
- **Fix:** A flag in the request says that the zero was named. Both clients send 1 wei instead, which every release
  understands.
- **Cost:** An older client that binds with a zero hashes `penalty` in its place, and gets `bundle_required` after
  `finish-upgrade`.
- **Test:** `TestAMinimumPenaltyOfZeroMakesThePenaltyACap`, `TestAQuoteDescribesTheRequestThatWouldBeSent`
