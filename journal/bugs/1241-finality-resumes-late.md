# 1241. After a short partition, a chain's blocks become final a second late

- **State:** fixed
- **Found by:** seed 14428092217240 of the simulation of whole nodes, at `3f06a491`
- **How it showed:** A chain was cut off for 1.8 s. It got promises again 0.3 s after the cut had healed, but its blocks
  became final only after 1.7 s. A sender whose leg had missed got `sender_recovering` for 0.9 s longer than the simulation
  expects, where it allows 0.5 s.
- **Cause:** TCP's backoff. The chain writes its feed on an accepted connection, which lacks the short timeouts of a dialled
  one. It sent a lost packet again after 0.2, 0.6, 1.4 and 3.0 s, and a block is not final before it is copied. The first
  guess, a connection that the chain had given up, was wrong: a trace of the seed shows that no feed ended, and that all
  three went on 1.3 s after the cut.
- **Fix:** A chain asks every member for a status ten times a second. If a question comes after 0.3 s without any, and the
  feed has been silent too, the member asks for a new feed. Shorter timeouts in the kernel would still leave up to half of a
  cut's length, and a timeout on the feed would cut off a chain whose disk is slow.
- **Cost:** After a pause of a chain or a member, the open block may be sent again.
- **Test:** `TestASilentFeedIsReplacedOnlyWhenItsChainIsBackFromAnOutage`
