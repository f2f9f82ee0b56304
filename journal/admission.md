# Admitting before or after the commit

Keelhaul replicates a request first and decides it afterwards. Every replica then runs the same deterministic state
machine, the book, on committed entries only, so a leader that loses its leadership has nothing to undo. This decision
still holds, and [late-entries.md](late-entries.md) adds one step to it.

## The problem

In the plan, the leader admitted a request and then replicated its decision. The leader's book would therefore run ahead
of the Raft log. A deposed leader would have to undo its reservations of gas, nonces, debits and collateral. A
checkpoint, or the stream that delivers legs to a chain, would have to tell committed state from speculative state. Such
undoing is risky: a rejected transaction that left state behind is what stopped Base for two hours in June 2026.
Deciding first would not even make refusals quicker. A deposed leader must not refuse a request on the basis of stale
state, so refusals would have to wait for a commit anyway.

## The options

| | decide, then replicate | **replicate, then decide** |
| --- | --- | --- |
| the log holds | promises with their bodies | requests, and what the leader knows of the time and the chains |
| on losing leadership, a leader must | undo, or rebuild the book | do nothing |
| a standby runs | a second code path that applies decisions | the same code |
| a refusal | waits for a commit by a separate mechanism | is the outcome of a commit |
| a refused request costs | no disk | its bytes, on three disks |
| a bug that makes replicas differ | cannot change a promise | could make a successor sign another promise |
| a change of rules | can roll out freely | needs a version in the log |

## The choice: decide after the commit

The plan said that "standbys never judge a promise". This design departs from that rule in the letter only, because
standbys recompute each decision but cannot influence it. The leader alone chooses the order, the time and the open
blocks, and writes all of them into the entry.

We built only this design, so we measured its cost and not the cost of the other. In the rush of the workload
hot-blocks.json, a third of the requests are refused (275,219 of 799,869 at the baseline, `17f9d05`), and the bytes of
those requests still go to the logs. But those bytes are never more than the same load costs when all of it is admitted,
and the disks are sized for that case. Gateways also refuse overload and invalid input before either reaches the log.

The table shows two other costs: replicas could diverge, and a change of rules needs a version. To prevent divergence,
the book takes no input but entries and iterates over no map, and tests compare books byte for byte after restoring a
checkpoint at any point. To allow changes of rules, every entry carries the version of the rules.

## A consequence that we did not foresee

All replicas must do the *same* work at each entry, and that includes cleanup. When a block of the chain Ferrow becomes
final, the book closes 31,000 legs. Closing them all at once would stall the event loop for tens of milliseconds. A
timer cannot spread the work, because timers fire differently on each replica. So each entry performs a number of
cleanup steps that depends only on the entry's content, and an idle leader proposes empty entries until the cleanup is
done.
