// Package execution executes the legs of an EVM chain as they arrive, and seals its blocks without executing them again.
//
// It works in two stages. The executor (executor.go) runs the legs of the open blocks on layers above the last sealed state
// (layer.go), and so never waits for a state root. A seal (seal.go) then copies one block's writes into go-ethereum's trie.
//
// # Invariants
//
//   - A sealed block depends only on its Order. An open block notes every value that it has read from below (block.go), and
//     the seal takes its writes only if the true parent has those values. Otherwise the seal executes the block itself. So
//     a wrong forecast costs time, and never a wrong block.
//   - The EVM takes a failed read for an empty account. So nothing is taken from a state before its error has been checked.
//   - A seal reads a flat copy of the state, and checks each value that it replaces against the parent's root (oldvalues.go).
//   - A block becomes the head only after its whole state has been given to the database, whose log keeps that order. After
//     a kill the head may be older, and the node then has it seal the rest again, from its own log.
//   - A result is given only if no forecast can change it (results.go).
//   - The state at "pending" is that after all legs of one Feed. A later one never replaces it with a part of its legs.
package execution
