package machine

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// These methods are for the node that hosts a Chain, and the simulator needs none of them. They run on the event loop,
// unless they say otherwise.

// Proofs are what a disk keeps beside the blocks, so that a restarted chain can still be a witness.
type Proofs struct {
	Height      uint64 // a settlement height that the disk has noted
	Attestation *protocol.Attestation
	Voucher     *protocol.Voucher
}

// Remember gives a new chain the proofs on its disk.
func (c *Chain) Remember(p Proofs) {
	c.finality.heightOnDisk, c.finality.attestation, c.acknowledged.highest.Voucher = p.Height, p.Attestation, p.Voucher
}

// UseEngine replaces the simulated engine of a new chain.
func (c *Chain) UseEngine(e engine.Engine) { c.engine = e }

// FollowRules gives the chain the latest list of chains.
func (c *Chain) FollowRules(latest *genesis.Genesis) { c.state.latestRules = latest }

// SettlementHeight returns the height in the last settlement status.
func (c *Chain) SettlementHeight() uint64 { return c.finality.height }

// AccountRows returns the size of the table of accounts.
func (c *Chain) AccountRows() int { return c.state.accounts.Rows() }

// NewestVoucher returns the voucher of the last acknowledged legs, or nil.
func (c *Chain) NewestVoucher() *protocol.Voucher { return c.acknowledged.voucher() }

// Describe returns whether the chain is fit to serve, and its fields of /status.
func (c *Chain) Describe(now time.Time) (isFit bool, fields map[string]any) {
	fields = map[string]any{
		"phase": c.phase.String(), "sealed": c.state.durable, "final": c.state.final, "wholeCopies": c.keepers.wholeCopies(),
	}
	if s := c.State(); s != nil {
		fields["blocks"], fields["copied"] = s.blockUsages(), c.keepers.copiedThrough(s, c.finality.accepted)
	}
	if c.sources.source != nil {
		fields["source"] = c.sources.source.name
	}
	if wrong := c.clock.hostError(); wrong != 0 {
		fields["problem"] = fmt.Sprintf("its host's clock is off by %v, so it keeps the other nodes' time; set that clock", wrong.Round(time.Second))
	}
	if c.state.hasUnrecordedGap() {
		fields["problem"] = "it has left a gap in its slots that the record lacks, and gets no promises until a block after that is final"
		return false, fields
	}
	if err := c.engine.Err(); err != nil {
		fields["problem"] = err.Error()
		return false, fields
	}
	return c.Ready() && c.answersReads() && !c.mayTrailUnawares(now) && c.keepers.wereWhole, fields
}
