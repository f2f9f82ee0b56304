# 4266. A silent member keeps a cut chain from its legs

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the first member paused, bug 4016 came back.
- **Cause:** The chain asked one member at a time, and waited 3 s for each.
- **Fix:** At the start of a cut it asks all at once, about three times.
- **Cost:** None.
- **Test:** `TestLegsReachACutChainBeforeTheSequencersDie`, which now cuts that member off first.
