# 4552. Two tests of the simulation rest on a rare draw

- **State:** open
- **Kind:** weak test
- **Known issue:** Two tests of the simulation pass only by a draw, which an unrelated edit can change.
- **No test:** The fault is in the tests.
- **Found by:** the simulation, after an edit had shifted its stories
- **How it showed:** `TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins` saw 3.9 s, at 10 of 567 times of starting. `TestStalls` said that no seed had broken a receipt from before a death.
- **Cause:** Every story falsifies one frame in 300, as a compromised gateway would. That second fault takes two more round trips of 640 ms. The other event comes about once in those 400 seeds.
- **Attempt:** We gave those stories honest gateways, and let 200 further seeds count for that event. An independent check found both less strict, so both are undone.
  The gap of 3.9 s is a bug of its own, 4507.
