package settlement

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
)

// The command that signs an operator transaction also checks what the record cannot, such as whether a chain has contracts. An
// older command checks less, so no member takes its transactions. The rules still do, since old records have them.

var errOldTool = refusal.Unsupported.Saying("an older release's keelhaul has made this order, and could lose keys or ether with it; " +
	"replace that program with the one that the nodes run")

// checkTool returns a refusal if a transaction shows that its command has not made the checks of the release in force.
func checkTool(g *genesis.Genesis, release genesis.Release, tx *record.OperatorTx) error {
	if release >= genesis.Release6 && !tx.IsOrder() {
		return errOldTool
	}
	if release >= genesis.Release7 && tx.Kind == record.DepositSurety && tx.IsFrom(g.Domain(), genesis.Release6, g.CurrentOperator()) {
		return errOldTool // The operator has signed a text that does not name the chain.
	}
	if release < genesis.Release7 || tx.Kind != record.RemoveChain || tx.Chain == nil || g.HasFreeEther() {
		return nil
	}
	// The command of release 6 names no bound, and overlooks contracts and pending payouts.
	if chain := g.ChainByName(tx.Chain.Name); chain >= 0 && g.Chains[chain].IsEVM() && tx.Amount.IsZero() {
		return errOldTool
	}
	return nil
}
