// Package sequencer makes promises. Each sequencer is one replica of a Raft log, and keeps the same book (package
// admission), which decides the requests in that log. docs/concepts.md defines the terms, and docs/guarantees.md lists
// the guarantees (G1, G2 and so on).
//
// A Sequencer does no I/O, and its caller passes in the time, so a simulation can drive it. Run connects a Sequencer to
// a real node. The leader uses the time to choose what to propose and when to decide. The book never sees the time,
// except as the log records it.
//
// lifecycle.go names the states of a sequencer, and has every move between them. The type Sequencer lists its parts.
//
// # The path of a request
//
// A gateway sends its requests in frames. The leader checks each frame (frames.go) and queues it, with a Reply that
// follows the frame to the end (sessions.go, intake.go). docs/architecture.md follows a request through all the nodes.
// The steps below are only the part inside the sequencers, through which Sequencer.Flush takes the frame:
//
//  1. Propose (propose.go). The leader puts queued frames into a log entry, with the settlement status (settlement.go)
//     and a block window for each chain, which says which blocks the requests may get (window.go).
//  2. Replicate (package raftlog). The entry is committed once a majority of the replicas has fsynced it.
//     Meanwhile the leader checks the frames' senders (checks.go).
//  3. Decide (decide.go). The leader checks that the commit was not too late for the entry's block windows, and gets
//     a permit from a majority (permits.go). Then every replica's book turns each request into a
//     promise or a refusal (bookkeeper.go).
//  4. Deliver (delivery.go). The leader sends the legs of the new promises to their chains, which acknowledge them.
//  5. Sign (sign.go, answers.go, replies.go). While the legs travel, the leader signs one batch for each frame, off
//     the event loop. It then answers the gateway. Requests whose promises are old (repeats.go), or name a slow chain
//     (parts.go), get a later answer, called a late answer.
//
// # Invariants
//
//   - Only what the book has decided is signed, and the book decides only committed entries (G5).
//   - Decisions follow from the log alone. Clocks and measurements only choose what the leader writes into an entry, so
//     all replicas keep the same book.
//   - A leader does not decide an entry of its own that is late. The leader places the entry anew, and nothing has been
//     promised until then (G19).
//   - The legs of a promise reach their chain before its receipt leaves, unless the chain is down or far behind.
//   - The frames of a gateway's session enter the log in order and without gaps (G12).
//   - A Reply gets the decisions of its own frame. The leader checks that, and crashes rather than sign a mismatch.
//   - After most replicas have restarted, none leads until settlement, every anchor, and all chains or all gateways have
//     said which promises they know, and none serves if it lacks one of them (G4, witnesses.go).
//
// # How a promise survives a failover
//
// A signed promise comes from a committed entry, so every later leader has the entry in its log. A new leader cannot
// know which of the last entries its predecessor decided and signed. The new leader therefore decides them with the
// block windows that the log gives them, which yields the same promises again, and places an entry anew only if the
// earlier leaders had no permit for it, or have said that they never decided it. The new leader serves once all of
// those entries are decided.
//
// Any replica can deliver the legs of the entries that it knows to be decided, without waiting for the election: every
// replica measures the chains' delay (chainstatus.go), sends legs to a chain that asks for them, and sends statements
// to settlement. The legs of the last entries, which the followers still hold undecided, must wait until a new leader
// has decided those entries. A new leader also sends each chain the legs that the chain has not acknowledged (G18).
// Gateways send their unanswered requests again, and a request that already has a promise gets the same promise (G6).
//
// # Other files
//
// The operator's requests arrive in admin.go, and are carried out in pauses.go and override.go. eras.go follows what
// settlement holds for the sequencers. After an override, logs.go starts the new log, and import.go takes the chains'
// accounts into it. signerkey.go keeps a replica from leading with a key that is not an active signer. offer.go
// measures what a replica could deliver as the leader. health.go provides the status page and the metrics.
package sequencer
