# 1594. A pause of all sequencers until the deadlines breaks decided promises

- **State:** partly fixed
- **Found by:** an independent review of the tests
- **Kind:** broken promise
- **Known issue:** If all sequencers are paused for over 25 s, the promises that they had just decided, and not yet
  signed, can break (G19).
- **How it showed:** While followers deliver the legs, promises that were decided and unsigned at any pause could break,
  and the judge passed that. 299 did in 150 seeds.
- **Cause:** Their legs had not left, and the chains sealed by their clocks.
- **Fix:** Chains now wait for the log. The judge passes such a break only if the pause outlasts that wait, and counts
  it. One promise broke so in 150 seeds.
- **Cost:** none
- **Test:** `TestSharedWork` and `TestAPauseExcusesNoPromiseThatWasStillUndecided`.
  `TestALongPauseOfAllSequencersBreaksNoUnsignedPromise` is expected to fail.
- **Checked again:** A pause can fall between a decision and the sending of its legs, and last until the deadline. No
  receipt has left, and the promise is paid. That is no limit, since it assumes that a promise binds from its decision.
  One with a single leg could bind only once its chain has that leg. That was not tried.
