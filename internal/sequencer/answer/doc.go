// Package answer is the last stage of a request's path. It signs each order.Batch, and sends the gateway the answer. All
// of that runs off the event loop.
//
//   - A Signer builds the answer from a Draft, which has the book's decisions, with one signature for each batch.
//   - An Answerer runs a real node's Signer, and keeps each gateway's answers in order.
//   - Repeats are requests whose promises are old. They get a second answer, called a late answer, from a queue of
//     their own.
package answer
