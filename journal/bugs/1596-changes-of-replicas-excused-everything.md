# 1596. Changes of replicas amid faults excused every wait and miss

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** In half of those stories, a fault that did nothing marked every replica as impaired throughout.
- **Cause:** The judge counted majorities among the replicas at the story's end.
- **Fix:** That fault is gone. The judge knows the replicas of each time, and counts only real faults. During a change,
  the lists before and after it both count.
- **Test:** `TestSeeds`
