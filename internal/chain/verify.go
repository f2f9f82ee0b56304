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

// verify fills txs from raws, which is as long.
func verify(txs []verifiedTx, raws [][]byte, rules *config.Chain) {
	checked := make([]*ethtx.Tx, 0, len(txs))
	for i := range txs {
		tx := &txs[i]
		if tx.valid = tx.Parse(raws[i]) == nil && tx.ChainID == rules.ChainID && tx.Check(rules.BaseFee) == nil; tx.valid {
			checked = append(checked, &tx.Tx)
		}
	}
	errs := make([]error, len(checked))
	ethtx.RecoverInParallel(checked, errs)
	for i := range txs {
		if txs[i].valid {
			txs[i].valid, errs = errs[0] == nil, errs[1:]
		}
	}
}

func (v *Verified) tx(i int, rules *config.Chain) *verifiedTx {
	if v.txs != nil {
		return &v.txs[i]
	}
	var txs [1]verifiedTx
	verify(txs[:], v.Txs[i:i+1], rules)
	return &txs[0]
}
