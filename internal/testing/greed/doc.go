// Package greed tests the book and the record's rules together, for what a promise owes and who bears it.
//
// Each seed has an honest operator, chains with and without sureties and own ether, and faults. Its users ask for random terms, and
// then claim and report every receipt, kept or not. The judge shares no code with package penalty. To see one seed's story:
//
//	go test ./internal/testing/greed -v -first 42 -seeds 1
package greed
