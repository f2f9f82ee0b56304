# 1827. The only current replica never won if the others took it for a learner

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Three sequencers' disks went back to when the fourth was a learner. Nobody led, although the fourth had
  every promise.
- **Cause:** The others adopted its term from the envelope of its request for a vote. They then refused the vote, since a
  suspect candidate must ask for a term beyond the voter's.
- **Fix:** A replica that knows its list to be outdated does not adopt that term. It cannot win meanwhile, and any later
  campaign still needs a term beyond the learner's.
- **Cost:** None.
- **Test:** `TestTheOnlyCompleteLogWinsAlthoughTheOthersTakeItForALearners`
