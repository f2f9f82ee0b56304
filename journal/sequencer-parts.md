# The sequencer's parts and states

Each stage of a request is a package, which passes an immutable value to the next. The book is behind a read-only view, and
the states are derived and named. The packages replaced an earlier decision, types in one package, which follows below.

## A package for each stage

### The problem

Two releases after the first split, the package had 59 files. Its 23 parts embedded one `environment`, with the log, the
network, the host and the time, so any part could propose, send or steer an election. 27 files reached the book itself.
One `Reply` followed a frame from its arrival to its answer, and four stages wrote to it, on several goroutines. Review had
not kept the borders. The next changes, to the receipt's wait, to sharing and to restarts, all needed the same files.

### The options

| question | option | verdict |
| --- | --- | --- |
| What passes between stages? | One `Reply`, as before. | Every package would import it, and could change it. |
| | Pointers with getters. | The compiler would guard the fields, for one more allocation at each stage. Not built. |
| | **Structs, passed by value.** | Chosen. A stage cannot change the last one's copy. The bytes of the requests are shared, as before. |
| How is the book read? | An interface. | Arguments would escape to the heap, and each read would be an indirect call. Not built. |
| | **A struct with one line for each query.** | Chosen. It inlines, and follows the book when a checkpoint replaces it. |
| How does a part get the time? | A shared clock. | That is the `environment` again. |
| | **An argument.** | Chosen. A tool added it, from the graph of calls. |
| How does a part get the log? | One adapter for all. | It would have every method that any part uses. |
| | **An interface in each package.** | Chosen, with two to six methods each. Only `order` has the replica itself. |
| How does the outbox keep a signature that the next stage makes? | `deliver` imports `answer`. | That runs backwards. |
| | **A type parameter.** | Chosen. `Outbox[D]` carries a draft of which it knows only `IsSent`. |

Three things still run against the path. The book's decisions reach the root through two callbacks, because the book decides a
whole entry in one pass. The outbox asks a draft whether anything is left to send. And a Raft replica restores its state
machine while it opens, so `New` makes only the keeper, and `Attach` the rest.

A chain's stream of legs used to be a field of the monitor's link. It now belongs to `deliver`, which must be told when the
nodes change. The queue of frames and the filling of entries were one type, and are now on the two sides of the first border.

### How we know that nothing changed

- 160 seeds of the cores' simulation, 80 with stalls and 40 with disk faults gave the same trace before and after. A trace is a
  digest of every delivery and of the record. The five transcripts are unchanged.
- In 3,000 frames through three replicas, these packages made 24.9 allocations of 2,932 bytes for each frame before, and 24.0 of
  2,890 after. That count leaves out the book and the signing. Nothing was timed.
- The first count showed 0.6 allocations more. They were the test's own, which now keeps a pointer to each reply.

Tests of one type moved with it. Those that play a cluster stayed in the root, since they test the wiring too. Some had
set or read fields that are now in other packages, and say the same through messages or methods. For the seven that changed
most, a planted bug showed that they still fail.

## The first split: a type for each part

### The problem

`Sequencer` had 56 fields and 133 methods in 19 files, and any method could change any field. Whether a replica took
requests was a mix of two pointers and five flags, tested a little differently in each place. An independent review
counted that, and found that a quarter of all bugs named an earlier fix as their cause.

### The options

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

### How we know that nothing changed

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
