# The sequencer's parts and states

## The problem

`Sequencer` had 56 fields and 133 methods in 19 files, and any method could change any field. Whether a replica took
requests was a mix of two pointers and five flags, tested a little differently in each place. An independent review
counted that, and found that a quarter of all bugs named an earlier fix as their cause.

## The options

| option | verdict |
| --- | --- |
| Group the fields in embedded structs, and keep the methods. | Nothing would stop a method from reaching everything. |
| A package for each part. | The compiler would guard the fields. But the parts share `Reply`, `heldEntry` and many constants, and the tests set their fields. Most of it would have had to be exported. Not built. |
| **A type for each part, in one package, with no cycle among them.** | Chosen. |

A part names the parts that it uses in its first fields, and has no pointer to the `Sequencer`. It may read those parts,
and changes them only through their methods. The one call upwards is `decisionListener`, by which the book's decisions
reach the waiting replies. Only review keeps a part from writing another's fields.

The cuts follow the path of a request: `intake`, `proposer`, `decider`, `bookkeeper`, `legStreams`, `outbox`. So each can
become a stage of a pipeline. The sequencer's three reasons to hand over are in `leaderJudge`; raftlog has three more.

**The state is derived, not stored.** Raft can begin a hand-over, and settlement can retire a key, with any message. A
stored state would be wrong until the next `Flush`, or would need an update after each message. `Sequencer.State` lists
the eight states in one switch, and starting, ending and proposing all switch on it.

## How we know that nothing changed

240 seeds of the simulation and 60 with disk faults gave the same trace before and after. One difference is deliberate,
and changed none of those traces: a replica whose book has diverged no longer proposes while its node stops.

## Smaller mechanisms on a request's path

- The leader joins the small frames of each gateway, and writes a block window only if it has changed.
- It checks the senders while the entry is replicated. A false one makes it drop all undecided frames, which the gateways
  then send again.
- If a commit takes under 3 ms, the permits come with its acknowledgements. A slower one gives those back.
- Sending a frame again would only add to a slow leader's load. So its heartbeat names each gateway's oldest undecided
  frame, and the gateway keeps waiting. If answers take seconds, gateways keep fewer frames in flight.
- A copy of a refused request is not admitted behind a later request of its gateway.
- The event loop has no thread of its own: whichever goroutine delivers an event runs it, which saves a wake-up. A leader
  leaves its entries, legs and answers to one goroutine for each link.
- Under load, other goroutines parse each entry while it is replicated, look up its senders ahead of the book's pass, and
  apply final legs to the accounts beside it ([`closing.go`](../internal/sequencer/admission/closing.go)).
