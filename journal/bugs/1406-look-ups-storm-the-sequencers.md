# 1406. One address's look-ups took half a core at every sequencer

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 450 look-ups a second were enough.
- **Cause:** Each opened up to six connections to the sequencers, with a handshake each.
- **Fix:** A gateway sends its look-ups together, in at most 25 rounds a second. A sequencer gives their searches and
  signatures 8% of a core.
- **Cost:** A look-up may wait 40 ms for its round. While every sequencer is of release 4, an upgraded gateway gives old
  promises without signatures.
- **Test:** `TestManyLookUpsShareFewTransfersAndAvoidAFollowerThatIsCutOff`
