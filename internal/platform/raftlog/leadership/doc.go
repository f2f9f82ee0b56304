// Package leadership decides when a replica campaigns, and when a leader makes way. Nothing here decides what is
// committed or whose vote counts, so a mistake in this package costs time, and never an entry.
//
//   - [Links] measures round trips, disks and jitter, with the envelopes that replicas send anyway.
//   - [Timer] says when heartbeats and campaigns are due.
//   - [Judge] says when a leader that still runs makes way: when a receipt would be clearly quicker at another replica.
//
// The package knows neither raft nor a disk, and is given the time. Peers are numbered from 1, as raft numbers them.
package leadership
