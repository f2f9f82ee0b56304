// Package pipeline takes a gateway's requests from their arrival to the Forwarder, and back to their one end. Every kind of request
// takes this one way, and has one record, a Request, with a named state:
//
//	decoded → queued → recovering → [held] → [inLine] → [awaitingTrial → beingTried] → [due] → forwarded → [inBook] → ended
//
// A plain request skips the states in brackets, and costs no allocation here. One whose trial is outdated goes back from forwarded
// or inBook to its trial. Any state can end in a refusal.
//
// # Invariants
//
//   - The requests of one connection that share a sender and a chain reach the Forwarder in the order of Enqueue (G12). Once one
//     waits in the book, that keeps its place, also for its further trials.
//   - A request's arrival is fixed, and all its limits derive from its one deadline. Only a chain's restart and a wait in the book put
//     that off.
//   - A request counts in the backlog from Enqueue until it is refused or settled, and the backlog never stays above MaxBacklog.
//   - Request.End runs once.
//
// # Files
//
//   - request.go has the record, and pipeline.go the calls by which a gateway drives the pipeline.
//   - recovery.go recovers the senders, and passes requests on in order.
//   - heartbeat.go fixes a request's terms by the leader's clock. hold.go keeps requests back while a chain restarts.
//   - lines.go keeps requests behind one that is tried, and trials.go has the trials.
//   - backlog.go, waiting.go and standing.go are the policy for overload. The rest of the package knows only the methods of the types
//     backlog and waitingRequests, and a gateway only Pipeline.Admits and Pipeline.Allow.
package pipeline
