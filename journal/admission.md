# Admitting before or after the commit

**Problem.** The plan had the leader admit a request, then replicate the decision. Its book would then run ahead of
the log. A deposed leader would have to undo reservations of gas, nonces, debits and collateral, and a checkpoint or a
delivery stream would have to tell committed state from speculation. A rejected transaction that left state behind is
what stopped Base for two hours in June 2026. And since a deposed leader must not refuse from stale state, refusals
would have to wait for a commit anyway.

| | decide, then replicate | **replicate, then decide** |
| --- | --- | --- |
| the log holds | promises with their bodies | requests, and the leader's view of time and chains |
| on losing leadership | undo, or rebuild the book | nothing |
| a standby runs | a second code path that applies decisions | the same code |
| a refusal | waits for a commit by a separate mechanism | is the outcome of a commit |
| a refused request costs | no disk | its bytes, on three disks |
| a bug that makes replicas differ | cannot change a promise | could make a successor sign another promise |
| a change of rules | can roll out freely | needs a version in the log |

**Choice: after.** This departs from the plan's "standbys never judge a promise" in the letter only: they recompute,
and have no say. The order, the time and the open blocks are the leader's alone, and are in the entry.

We built only this design. Its price was measured, not the other's: in hot-blocks.json's rush a third of the requests
are refused (275,219 of 799,869 at the baseline), and their bytes go to the logs. But that is never more than the same
load costs when all of it is admitted, which the disks are sized for. Gateways refuse overload and bad input before
the log sees them.

Against the other two costs: the book takes nothing but entries and iterates over no map, tests compare books byte for
byte after restoring a checkpoint at any point, and every entry carries the version of the rules.

**A consequence that we did not foresee.** All replicas must do the *same* work at each entry, housekeeping too. A final
Ferrow block closes 31,000 legs, which would stop the loop for tens of milliseconds, and a timer cannot spread it,
because timers differ. So each entry does a number of chores that depends only on its content, and an idle leader
proposes empty entries until they are done.
