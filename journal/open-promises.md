# A sender's open promises

**Decided:** the gateway gets the end of the list through the leader's log. Any sequencer whose book has come so far then scans its batches of
the last seconds, off its event loop. [docs/api.md](../docs/api.md#what-is-in-flight) has the result.

## The problem

A program that restarted could find a promise only by a hash that it had kept. The answer must have every earlier receipt that lacks a verdict,
and nothing may be added to a receipt's path. But a statement names no sender.

## Options

They were weighed by reasoning, and only the last was built.

| where the senders come from | why not |
| --- | --- |
| An index by sender in the book | One more write to a random place for each leg, on the event loop. |
| The book's open legs | A sender's own leg closes while another's leg keeps the promise open. Keeping closed legs would pin their log entries. |
| The beneficiary, from the oracles' statements | It misses a bundle's second sender, and lets a stranger fill anybody's list. |
| The chains | A chain that is down has not got the newest legs, and that is when the question matters. |
| **The beneficiary, and a note for each promise that has another sender** | The book compares two addresses for each leg, which it has just read. |

The notes are in no checkpoint. A restarted sequencer says that it cannot answer until its older promises are judged, and the gateway asks the
next. So the book's format is unchanged, and the call works before `finish-upgrade`.

The event loop copies its list of batches only when a search waits, and at most every 2 ms. The searches share the twelfth of a core that
look-ups of receipts have. The gateway also names the oracles' height, and the sequencer waits up to 200 ms for that. Otherwise a client that had
just seen a verdict would still find that promise open.

## Times

On a machine with a load of over 100, at 40,000 requests a second, the call took 48 ms for a sender with no promise (the median of 30). The
busiest sender had 3,479 promises on 10 pages, which took 0.95 s (the median of 5). On an idle network the TypeScript client took 15 to 17 ms after its
first call, and the command 52 ms. What the calls cost other requests was not measured on a quiet machine.

## Checked

In the simulation of whole nodes, a reader lists some user's promises about once a second, through all faults. Each earlier receipt that is
not listed must have a verdict. In 80 seeds it found no gap in 2,600 lists; about one call in seven ended in an error.
