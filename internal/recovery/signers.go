package recovery

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
)

// oldSigners returns every key whose receipts bind in a successor.
func (p *Plan) oldSigners() ([]genesis.OldSigner, error) {
	drawn, err := p.record.Network.DrawnSigners(p.record.FS)
	drawn = append(drawn, p.record.notes.Signers...)
	slices.SortFunc(drawn, common.Address.Cmp)
	return p.record.state.OldSigners(slices.Compact(drawn)...), err
}

// hasLostRetirement reports whether the operator has noted an order to retire a key, and the record lacks that order.
func (p *Plan) hasLostRetirement(key common.Address) bool {
	retires := func(tx *record.OperatorTx) bool { return tx.Kind == record.RetireSigner && tx.Signer == key }
	return slices.Contains(p.record.notes.Retired, key) && !slices.ContainsFunc(p.record.state.KeyChanges(), retires)
}

// setFund decides whose claimed receipts a successor pays without limit. A thief's receipts look like honest ones, so those of
// a key that was or may have been retired, or was stolen, share a fund, and cannot use up what the other keys' holders are owed.
func (p *Plan) setFund(inheritance *record.Inheritance, signers []genesis.OldSigner) error {
	for _, stolen := range p.choices.Stolen {
		if !slices.ContainsFunc(signers, func(s genesis.OldSigner) bool { return s.Address == stolen }) {
			return fmt.Errorf("--stolen names %s, which was no signer of this network", stolen)
		}
	}
	inUse, err := p.record.Network.SignersInUse(p.record.FS)
	// A key signs on after its file is replaced. If the notes have the key, they would have its retirement too.
	var replaced []common.Address
	for _, s := range signers {
		if slices.Contains(p.record.notes.Signers, s.Address) && !slices.Contains(inUse, s.Address) {
			inUse, replaced = append(inUse, s.Address), append(replaced, s.Address)
		}
	}
	suspects := slices.Concat(p.record.notes.Retired, p.record.notes.Discarded, p.choices.Stolen)
	for retired := range p.record.state.RetiredSigners {
		suspects = append(suspects, retired)
	}
	for i := range inheritance.Estates { // The order that has called an earlier predecessor's key stolen may be lost.
		inheritance.Estates[i].Trusted = slices.DeleteFunc(slices.Clone(inheritance.Estates[i].Trusted), p.hasLostRetirement)
	}
	estate := &inheritance.Estates[len(inheritance.Estates)-1]
	estate.Fund.Add(&inheritance.Ledger.Escrow, &inheritance.Ledger.Bond)
	if p.choices.Fund != nil {
		estate.Fund = *p.choices.Fund
	}
	limitsAll := p.choices.Fund != nil && len(p.choices.Stolen) == 0
	if !limitsAll {
		estate.Trusted = slices.DeleteFunc(inUse, func(key common.Address) bool { return slices.Contains(suspects, key) })
	}
	// A key is often replaced because it was stolen, and a later order limits it only to the fund.
	for _, key := range replaced {
		if p.choices.Fund == nil && slices.Contains(estate.Trusted, key) {
			p.trustsReplacedKey = true
			p.term("sets NO LIMIT for the key %s, which was replaced and not retired; if it may be stolen, add --stolen and --fund", key)
		}
	}
	if fund := genesis.InEther(estate.Fund); len(estate.Trusted) == 0 {
		p.term("pays up to %.4f ether for claims of old receipts", fund)
	} else {
		p.term("pays every claim of a receipt signed by %v, and owes what the collateral cannot pay", estate.Trusted)
		p.term("pays up to %.4f ether for claims of other old keys' receipts", fund)
	}
	return err
}
