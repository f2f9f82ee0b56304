# 4102. One address's look-ups cost one sequencer up to 0.4 cores

- **State:** fixed
- **Found by:** an independent check of release 6
- **How it showed, cause, fix, cost and test:** It is [bug 3441](3441-look-ups-cost-a-sequencer-too-much-again.md), whose fix release 6 lacks. Its script now measures 0.09 cores, against a limit of 0.1.
