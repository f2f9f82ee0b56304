// Package intake is the first stage of a request's path through the leader. It turns what the gateways send into
// Frames, which package order takes.
//
//   - A Checker repeats the gateway's checks, off the event loop. A frame's form is checked at once, and its senders
//     while it is replicated. A Check stands for that second result.
//   - Sessions keep each gateway's frames in order and without gaps (G12).
//   - A Queue holds the frames until the log has room, and joins small ones.
package intake
