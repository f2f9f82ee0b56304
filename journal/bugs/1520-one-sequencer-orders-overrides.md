# 1520. One hostile sequencer could order an override, and can use up the eras

- **State:** partly fixed
- **Found by:** a review
- **How it showed:** Only by reading. An override closes all chains.
- **Cause:** Settlement took both requests from any one sequencer.
- **Fix:** From release 5 on, settlement takes an override only with the operator's signature.
- **Left:** One sequencer can still claim the last era, after which no restart of most sequencers and no override succeeds.
  One lying sequencer or oracle can still keep restarted members down. Eras would need a request from most sequencers, which
  has not been tried. This file also covers bug 1571.
- **Cost:** `admin override` needs the operator's signing key.
- **Test:** `TestOnlyTheOperatorOrdersAnOverride`; `TestOneSequencerCannotUseUpTheEras` is expected to fail
