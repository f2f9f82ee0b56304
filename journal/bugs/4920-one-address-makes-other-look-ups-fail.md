# 4920. One address within its rate makes other clients' look-ups fail

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 20,000 requests a second, one address called `keelhaul_getOpenPromises` 450 times a second. Other addresses
  then got `unavailable` for 10 to 65% of their look-ups and lists, against G44 and G54.
- **Cause:** A sequencer charged all searches to one flow, and answered those of a transfer in order. Each list read every open
  promise. A search for a new signature also held the only turn while it waited for a member.
- **Fix:** A search names its client. A gateway fills a round by turns, and a sequencer gives turns by client and answers out of
  order. A question that one sequencer leaves open goes to the next within 40 ms, and not at the transfer's end. No turn is held while
  a member is asked, a long search yields, and one whose gateway has left is not made. Each batch has a filter of its senders, so a
  list skips nearly all. The script now has no failure, also for the busy address.
- **Cost:** A field in each search and answer, which release 6 ignores. 128 bytes for each batch in memory, and one bit to set for each leg.
- **Test:** `TestALookUpWaitsForNoSearchOfABusyClient`, `TestASearchWaitsForOneTurnOfABusyClientWhoseOwnAreGivenUp` and
  `TestAListOfOpenPromisesReadsNoBatchOfOtherSenders`.
