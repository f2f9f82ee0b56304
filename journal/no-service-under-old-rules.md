# No service under the rules of releases 1 to 4

Release 6 opens the disks of every release, and admits nothing until the rules in force are at least release 5's.

## The problem

Every new rule had to be right under five older sets of rules, and gateways, sequencers and judges each had branches for them.
Those rules can be in force only between a restart on old disks and `admin finish-upgrade`, since no peer of those releases can
connect. When the sequencer's branches were deleted first, the simulation at once found receipts whose terms had been ignored.

## The options

| option | verdict |
| --- | --- |
| The nodes refuse to start. | `finish-upgrade` needs a running network, and open promises would break. |
| The leader takes no frames, or the gateways refuse. | A client whose request was promised before the stop could not get its receipt again, and a gateway of release 5 would not know why. |
| The sequencers start the new rules by themselves. | The record's rules would still be old, and the operator could no longer go back. |
| **The leader marks its entries stale.** | Chosen. Every version of the book refuses new requests then, answers repeats and look-ups, and closes blocks. |

The mark follows the rules of the leader's *book*, and not those under which it writes. A late entry keeps its rules, and takes
its mark from the entry that places it anew. So with the obvious condition, an entry of the new rules would clear the mark of an
old one. `TestALateEntryOfOldRulesAdmitsNothingThoughAnEntryOfNewRulesPlacesItAnew` fails with that condition. An empty book has
the oldest rules, so a genesis of release 5 or later counts too.

The refusal is `unavailable`, which clients repeat, and which is true once the operator acts. A field of the heartbeat lets the
gateway name the command.

## What was tried

Networks of 818bb0a, 333cd4d, 99dacbb5, 862be762 and 16cebb7f were each made by their own program, and started with this one.
Each refused a new request, named the command, went to release 6 with one run of it, and then honored a bundle. Only the first
is a test, since each needs a build. `keelhaul up` had to learn that a chain may wait for the operator, or it would not have
come up for the command to be run.
