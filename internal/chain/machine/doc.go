// Package machine is the state machine of one rollup. It takes legs from the sequencers, seals a block in every slot,
// and posts its blocks to settlement. Chain and State are deterministic, so the simulator can run them: time is an
// argument, and the disk and bulk transfers are behind the Store interface.
//
// # Invariants
//
//   - Each position is filled once, and only in the order of the sequencers' stream of legs. A leg that cannot execute
//     leaves its position void and changes no account. A leg for a sealed block is dropped.
//   - A block is sealed only with all its legs, unless the deadlines allow no longer wait. A block is posted to
//     settlement only once it is durable, here and at a majority of the members, which keep copies of this disk.
//   - A block is shown to clients only once settlement has accepted it. Until then a chain that lost its disk
//     could seal another.
//   - A final block never changes. The chain does not use the state on its disk until it has found settlement's final
//     block there. If the disk lacks or contradicts that block, the state is rebuilt.
//   - A rebuild erases nothing, and keeps the highest sequence number. It needs only the copies, and no sequencer.
//   - No payout is sealed before the disk has the pages of the cashbook that made it.
//   - Settlement never goes back. A chain that finds it without a final block stops.
//
// # Files
//
//   - chain.go has the event handlers and the phases. seal.go has the rule for sealing.
//   - clock.go tells the time of day, whatever the host's clock does. gaps.go leaves out the slots of a long stop.
//   - complete.go tells of which blocks the chain is sure to hold every leg.
//   - sources.go chooses the sequencer from which legs are pulled, and answers Pings. saving.go acknowledges them.
//   - verify.go and state.go check legs, charge their senders and seal blocks. execute.go has them executed.
//   - outlook.go tells an EVM chain's engine of the legs that are not sealed, and executed.go the sequencers of its progress.
//   - finality.go posts blocks to settlement, and checks the chain's blocks against the final ones.
//   - announcements.go holds back the blocks for which the record may have news, and cashbook.go the payouts.
//   - keepers.go tells which blocks have been copied.
//   - twin.go, trailing.go and currency.go are for a chain with a standby, and leaving.go announces a stop.
//   - checkpoint.go has the format of checkpoints, and restore.go replays the log on top of one.
//   - host.go, stored.go and reads.go have what the node, its disk and its clients may ask.
package machine
