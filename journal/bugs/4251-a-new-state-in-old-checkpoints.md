# 4251. A sequencer that goes back to release 6 decides differently

- **State:** fixed
- **Found by:** an independent check, before any release had the bug
- **How it showed:** It stopped at every start with "two different histories". If all three went back at once, their books lost a promise whose receipt was out.
- **Cause:** That of [bug 4240](4240-a-new-field-under-old-rules.md): a state of a waiting request that release 6 does not know went into the checkpoints.
- **Fix:** That state begins with `Rules12`.
- **Cost:** none
- **Test:** `TestUnderTheRulesOfRelease6NobodyWaitsForAChainsReport`
