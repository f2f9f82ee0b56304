package admission

import "github.com/keelhaul/keelhaul/internal/core/protocol"

// gasToExecute returns how much gas an EVM chain may still have to get through, at the speed of the slowest contracts. That is all
// of its promised legs that are not final, less what the chain has reported as done. No window has a report before Rules11.
func (c *chain) gasToExecute() (gas uint64) {
	done := c.window.Executed
	if done.Sealed < c.Final { // Its gas may be of blocks that no longer count.
		done = protocol.Executed{Sealed: c.Final}
	}
	for _, b := range c.blocks {
		if b.Number > done.Sealed {
			gas += b.used.gas
		}
	}
	return gas - min(gas, done.Gas)
}
