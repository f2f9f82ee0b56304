// Package chain runs a node of one rollup. docs/concepts.md defines the terms. Its parts are packages:
//
//   - machine is the state machine, which orders legs, seals blocks and posts them to settlement.
//   - engine says how a block is executed. The simulated engine has only nonces and balances, and geth drives an EVM.
//   - store is the disk, and history finds the blocks and transactions on it.
//   - rpc answers Ethereum's JSON-RPC, and serves the public blocks.
//   - salvage puts a chain together from stopped disks. No running node imports it.
//
// This package connects them in run.go. Before legs reach the event loop, prepare.go verifies them.
// relay.go fetches legs while no sequencer is in reach, and twinblocks.go what a standby has sealed while this node was away.
package chain
