package chain

import (
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/ethtx"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

// Verified is a Legs message with the costly part done, away from the event loop.
type Verified struct {
	*protocol.Legs
	txs []verifiedTx // by index in Txs; nil if the work is still to do
}

type verifiedTx struct {
	ethtx.Tx
	valid bool // by every rule that needs no state
}

func (tx *verifiedTx) verify(raw []byte, rules *config.Chain) {
	tx.valid = tx.Parse(raw) == nil && tx.ChainID == rules.ChainID && tx.Check(rules.BaseFee) == nil && tx.Recover() == nil
}

func (v *Verified) tx(i int, rules *config.Chain) *verifiedTx {
	if v.txs != nil {
		return &v.txs[i]
	}
	tx := new(verifiedTx)
	tx.verify(v.Txs[i], rules)
	return tx
}
