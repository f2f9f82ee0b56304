// Package deliver is the third stage of a request's path. It takes the legs of each order.Batch to their chains, and
// turns it into a Batch of its own, whose answer may leave. Package answer takes those.
//
//   - Streams send the legs. Any replica can, since every book has them. Under heavy load, Deliverers leave that to
//     followers.
//   - A Tracker knows which legs have arrived, and which promises are in an anchor.
//   - An Outbox holds each batch back until the Tracker clears it (G22). A slow chain delays only its own receipts
//     (G26).
package deliver
