// Package sequencer makes promises. Each sequencer is one replica of a Raft log, and keeps the same book (package
// admission), which decides the requests in that log. docs/concepts.md defines the terms, and docs/guarantees.md lists
// the guarantees (G1, G2 and so on).
//
// A Sequencer does no I/O, and its caller passes in the time, so a simulation can drive it. Run connects a Sequencer to
// a real node. The leader uses the time to choose what to propose and when to decide. The book never sees the time,
// except as the log records it.
//
// # The path of a request
//
// A gateway sends its requests in frames. Each stage of their path is a package, which passes a value to the next and
// imports none of the later ones. Nobody changes such a value. path.go takes them from stage to stage, and
// docs/architecture.md follows a request through all the nodes.
//
//  1. Package intake checks and queues a frame, and passes on an intake.Frame.
//  2. Package order puts the frame into the log, and has the book decide it once it is committed. It passes on an
//     order.Batch.
//  3. Package answer signs the batch, and answers the gateway.
//  4. Package deliver sends the legs of the new promises to their chains. No receipt waits for that, unless its client asks.
//
// The stages read the book through package book, and learn of the other nodes from the packages chains, settle and
// epochs. This package only wires them together (sequencer.go), moves between the states (lifecycle.go), hands out the
// messages (messages.go), and does a real node's I/O (run.go, host.go).
//
// # Invariants
//
//   - Only what the book has decided is signed, and the book decides only committed entries (G5).
//   - Decisions follow from the log alone. Clocks and measurements only choose what the leader writes into an entry, so
//     all replicas keep the same book.
//   - A leader does not decide an entry of its own that is late. The leader places the entry anew, and nothing has been
//     promised until then (G19).
//   - A promise is called delivered only once its chains have its legs on disk, or have sealed their blocks (G22).
//   - The frames of a gateway's session enter the log in order and without gaps (G12).
//   - A frame gets its own decisions. The leader checks that, and crashes rather than sign a mismatch.
//   - After most replicas have restarted, none leads until settlement and most chains have said which promises they know,
//     and none serves if a witness proves that it lacks one (G4, package witnesses).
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
// replica measures the chains' delay, sends legs to a chain that asks for them, and sends statements
// to settlement. The legs of the last entries, which the followers still hold undecided, must wait until a new leader
// has decided those entries. A new leader also sends each chain the legs that the chain has not acknowledged (G18).
// Gateways send their unanswered requests again, and a request that already has a promise gets the same promise (G6).
package sequencer
