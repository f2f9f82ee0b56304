// Package order is the second stage of a request's path. It puts each intake.Frame into the log, and turns it into a
// Batch, which has the book's decisions. Package deliver takes those.
//
//   - A Filler chooses when the leader writes an entry, and what goes into it.
//   - A Proposer adds the time and the block windows, and appends the entry. Package raftlog then replicates it.
//   - A Keeper, on every replica, holds each committed entry until it may be decided, and then gives it to the book.
//   - A Decider chooses that moment on the leader: the entry must be on time, have passed its checks, and have Permits
//     from a majority. decide.go has the argument.
//   - An Announcer tells the followers how far the leader has decided.
//
// Only what is committed is decided (G5). Clocks and measurements only choose what the leader writes into an entry, so
// all replicas keep the same book.
package order
