// Package history shows promises again after their answers have left: as a stream for all readers, and one by one for
// gateways that look up a receipt. No request waits for it.
//
//   - A Publisher finds out on the event loop which promises may be shown.
//   - A Streamer serves the gateways, from the book's archive and from the kept signatures.
package history
