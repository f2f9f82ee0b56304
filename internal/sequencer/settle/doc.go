// Package settle is what a sequencer knows of settlement: the newest status, whether that is stale or has gone back,
// and whether this replica's key is an active signer. It also gives settlement the book's statements.
package settle
