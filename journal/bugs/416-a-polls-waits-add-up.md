# 416. A poll's waits add up to more than ethers' 300 s

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With Ferrow killed, two requests had no answer after 300 s, although a poll waits for at most four
  minutes: a poll that had first waited 72 s for its client's rate limit, and a batch of 130 polls. ethers gives up the
  whole batch by then, with the answer to any send in it.
- **Cause:** The waits for the rate limit and for the chain had four minutes each, and these began only when the call
  left its lane, in which 128 run at once.
- **Fix:** The four minutes count from the call's arrival. A poll that has used them up still reads the chain once.
- **Cost:** A poll that has waited in its lane or for the rate limit outlasts that much less of an outage.
- **Test:** `TestAPollsTimeCountsFromItsArrival`, which fails without the fix.
