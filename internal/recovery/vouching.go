package recovery

import (
	"fmt"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// Nobody signs a block, a checkpoint, a log or an anchor, so a hostile member's disk can hold any, also under the other members'
// names. Only the cashbook's pages are signed. This file holds the merged record against those that several members have signed.

// checkVouched fails if the record's cashbook is not the one that its own last page describes. If the record has later pages than
// any that several members have signed, it notes what those change. The chains of release 6 keep one signature.
func (p *Plan) checkVouched() error {
	s, state := p.record.Survey, p.record.state
	if max(state.Release(), s.notes.Release) < genesis.Release7 || state.LastPage == (page.ID{}) {
		return nil
	}
	run, err := s.pages.Newest(func(a *protocol.Attestation) (bool, error) {
		member, doubt, err := s.memberOf(a)
		return member != "" && doubt == nil && !s.isSignedAlone(a.Page), err
	})
	switch {
	case err != nil:
		return err
	case run != nil && run.Last == state.LastPage && !state.HasCashbookOf(run.Pages):
		return fmt.Errorf("the record gives another ledger than the members have signed for block %d, so one of %v has a false checkpoint; "+
			"leave each out in turn with --without", run.Last.Height, s.recordDirs())
	case len(s.Network.Names(config.Settlement)) == 1 || run != nil && run.Last.Height >= state.LastPage.Height:
		return nil
	}
	vouched := rules.NewState(s.Network.Genesis)
	var height uint64
	if run != nil {
		if _, err := vouched.AdoptCashbook(run.Pages); err != nil {
			return err
		}
		height = run.Last.Height
	}
	p.record.unvouched = describeChanges(height, vouched.Ledger, state.Ledger)
	return nil
}

// describeChanges says how the ledger has changed since a block.
func describeChanges(since uint64, before, after *ledger.Ledger) []string {
	lines := []string{fmt.Sprintf("since block %d, the escrow has gone from %.4f to %.4f ether, and the bond from %.4f to %.4f", since,
		genesis.InEther(before.Escrow), genesis.InEther(after.Escrow), genesis.InEther(before.Bond), genesis.InEther(after.Bond))}
	var largest ledger.Account
	var sum uint256.Int
	for _, a := range after.Accounts() {
		var gain uint256.Int
		if _, hasLost := gain.SubOverflow(&a.Balance, new(before.Balance(a.Address))); hasLost {
			continue
		}
		if sum.Add(&sum, &gain); gain.Gt(&largest.Balance) {
			largest = ledger.Account{Address: a.Address, Balance: gain}
		}
	}
	if !sum.IsZero() {
		lines = append(lines, fmt.Sprintf("balances have gained %s wei, and %s the most, %s", sum.Dec(), largest.Address, largest.Balance.Dec()))
	}
	return lines
}
