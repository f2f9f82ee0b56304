# 1430. While a follower was cut off, look-ups took 500 ms and lost their signatures

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The other sequencers were healthy.
- **Cause:** The look-up gave up before its transfer did, so it neither asked another sequencer nor noted the failure.
- **Fix:** The follower says after 400 ms that it has no leader. The round goes on to the next, which later rounds ask
  first.
- **Test:** `TestManyLookUpsShareFewTransfersAndAvoidAFollowerThatIsCutOff`
