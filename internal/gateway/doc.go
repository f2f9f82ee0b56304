// Package gateway serves Keelhaul's clients. A gateway holds the clients' connections, checks their transactions,
// recovers the senders from the signatures, and forwards the requests to the leading sequencer. A gateway needs
// no stored state, so any number of gateways can run.
//
// # Invariants
//
//   - A connection's requests reach the leader in the order in which they started, even if they are sent again after a
//     failover.
//   - One call is one request for a promise. A request that must wait does so in the leader's book. Only one with
//     mustSucceed is forwarded again, after a wait or another leg has outdated its trial.
//   - A request that was ever forwarded ends in a receipt, in a refusal that the replicated log has confirmed, or in
//     outcome_unknown. The gateway refuses a request by its own decision only if no sequencer has seen the request.
//   - A request is not forwarded once its client is known to have gone, or may have given up during a stall.
//   - The backlog, which is all requests that were accepted and have not ended, never stays above its bound.
//
// # The path of a request
//
// These are the steps of one keelhaul_promise call. Each step names its function and its goroutine. A name such as
// gateway.Accept is a method of the type gateway.
//
//  1. Read: jsonrpc.Server, on the reading goroutine. For a small message on a WebSocket at the root path, the reading
//     goroutine is normally the poller's, which reads all ready sockets in one poll round (Pipeline.RunPollRound)
//     and uses further goroutines if there are many. For an HTTP request, and for any message that could hold up the
//     poller, the reading goroutine is the connection's own.
//  2. Shed load: gateway.Accept, on the reading goroutine. It adds the whole message to the backlog, or refuses the
//     message as overloaded before any transaction is decoded.
//  3. Decode: gateway.promiseMethod and readPromiseRequest, on the reading goroutine. They apply every rule that
//     needs neither state nor cryptography. The calls of one JSON-RPC batch may be decoded in parallel.
//  4. Enqueue: the function that gateway.forward returns, on the reading goroutine. It gives the request to package
//     pipeline, which has its one record from then on. This step fixes the order of a client's requests, and starts their time limits.
//  5. Recover the senders: Pipeline.complete and recoverSenders, on a worker of the pipeline. The poll round's own
//     thread is the worker for what it has read, and another goes on with the rounds if that takes long. Further workers
//     are started while more waits, so several recovery batches may be under way.
//  6. Pass on: Pipeline.passOn and then gateway.Forward, on a worker, for one batch at a time and in order. They answer
//     the requests that have failed so far, keep back those that need a trial or must wait, and apply each sender's rate limit.
//  7. Forward: gateway.submitBatch and then gateway.Flush, on the node's event loop. The Forwarder groups the requests
//     into frames, and sends the frames to the leader. If the event loop is idle, that worker runs the loop
//     itself, which saves a wake-up (see node.Node.Do).
//  8. Receive the answer: Forwarder.Receive and then gateway.Flush, on the event loop. Pipeline.Settle removes the answered
//     requests from the backlog, and Flush charges each new promise to its sender's rate limit.
//  9. Reply: gateway.sendReplies, on a new goroutine for every 16 requests. outcomeReader.read builds each receipt with
//     its Merkle proof, and the JSON-RPC server encodes the receipt and writes it to the client.
//
// A wallet's eth_sendRawTransaction differs in step 3: package ethrpc decodes the transaction, and then enters step 4
// through gateway.Promise. Lookups of a receipt or a nonce take the same path as a request for a promise, and have no
// sender to recover.
//
// # Files
//
//   - run.go starts the gateway, startup.go holds its first calls, and drain.go shuts it down gracefully.
//   - methods.go lists the JSON-RPC methods, which openrpc.json describes.
//   - loadshedder.go is step 2. request.go and bundle.go (eth_sendBundle) are step 3. enqueue.go and package pipeline are
//     steps 4 to 7.
//   - gateway.go and outcome.go are steps 8 and 9.
//   - trials.go runs the legs of a request with mustSucceed on their chains.
//   - stall.go dates the requests that waited while the gateway stood still.
//   - relay.go, network.go, subscribe.go and pages.go serve the methods that oracles or settlement members answer.
//   - claims.go and package unrecorded claim the receipts that an override has lost.
//   - metrics.go defines the Prometheus metrics.
package gateway
