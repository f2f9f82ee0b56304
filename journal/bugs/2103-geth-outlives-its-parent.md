# 2103. geth can outlive a parent that is killed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In a test, a process that replaced itself as `keelhaul engine` does had no signal left for its
  parent's death.
- **Cause:** Linux keeps that signal for the first thread only, and the command could call exec on any thread.
- **Fix:** The thread that calls exec sets the signal again, if the parent had asked for one.
- **Cost:** none
- **Test:** `TestAReplacedProcessStillEndsWithItsParent`, which fails without the fix.
