# 4552. Two tests of the simulation rest on a rare draw

- **State:** fixed
- **Found by:** the simulation, after an edit had shifted its stories
- **How it showed:** `TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins` saw 3.9 s, at 10 of 567 times of starting. `TestStalls` said that no seed had broken a receipt from before a death.
- **Cause:** Every story falsifies one frame in 300, as a compromised gateway would. That second fault takes two more round trips of 640 ms. The other event comes about once in those 400 seeds.
- **Fix:** Stories of delayed sequencers have honest gateways. The 200 further seeds that `TestStalls` already plays count for that event, and reach it 26 times. No limit has changed.
- **Cost:** None.
- **Test:** Those two.
