# 1826. Restarted voters forgot the learner

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The voters restarted while a new replica was a learner. It got no more entries, and `add-member` or
  `add-sequencer` never ended.
- **Cause:** Since the fix of bugs 1394 and 1395, only the configuration gave a learner its raft ID. At a start, raft is
  configured before that.
- **Fix:** The list numbers its own learners.
- **Cost:** None.
- **Test:** `TestALearnerIsPromotedAfterTheVotersRestart`
