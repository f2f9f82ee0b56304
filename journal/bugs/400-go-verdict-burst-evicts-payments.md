# 400. A burst of `Verdict` calls makes the gateway reset the Go client's own requests

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One client sent 100 requests that lacked funds, and read 200 verdicts at the same time. Its
  connections exceeded the 100 of an address, so the gateway reset some, which turns refusals into `outcome_unknown`.
- **Cause:** Left over by the fix of bug 382. The polls of `WaitVerdict` took turns, but direct calls of `Verdict` did
  not. In both clients, neither did the reads of slots, balances and events.
- **Fix:** Every such call takes a turn, and a client's turns add up to 96. Go has 48 for requests, 8 for claims, 8 for
  slots, and 32 for reads of the record and the chains. Of those 32, polls get at most 16, streams 8 and each chain 8.
  The SDK has 48 for requests, 16 for verdicts, and 8 each for claims, slots, balances and events. So an outage of
  settlement holds up none of the turns that a payment needs.
- **Cost:** At 80 ms from its node, one client reads at most 400 verdicts a second, and 100 slots or pages of events,
  which all its streams share. The SDK had 64 turns for requests. In Go, a burst of reads of the record can delay the
  look-ups that follow `nonce_too_low`, and look-ups on four halted chains can delay reads of the record.
- **Test:** `TestABurstOfVerdictsTakesTurns`, `TestABurstOfOtherReadsTakesTurns`, and "a burst of other reads takes
  turns" in the SDK, which fail without the fix.
