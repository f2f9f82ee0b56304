package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
)

// note changes the operator's notes. A failure is only reported: a full or read-only directory must not keep the operator
// from pausing a chain, or from retiring a stolen key.
func note(network *config.Network, change func(*config.Notes)) {
	if err := network.Note(change); err != nil {
		fmt.Fprintf(os.Stderr, "%s was not updated: %v\nMake a backup now, so that a recovery knows of this command.\n", config.NotesFile, err)
	}
}

// noteOperatorTx notes a transaction that is about to be sent, if a recovery must know of it.
func noteOperatorTx(network *config.Network, tx *record.OperatorTx) {
	switch {
	case tx.Kind == record.AddSigner:
		note(network, func(n *config.Notes) { n.AddSigner(tx.Signer) })
	case tx.Kind == record.RetireSigner:
		note(network, func(n *config.Notes) { n.Retired = append(n.Retired, tx.Signer) })
	case len(tx.Funding) > 0:
		hash := crypto.Keccak256Hash(tx.Funding)
		note(network, func(n *config.Notes) {
			n.Deposits[hash], n.DepositTags[hash] = tx.Nonce, append(n.DepositTags[hash], tx.Tag)
		})
	}
}

// noteOutcome takes back the note of a retirement or a deposit that was refused. The notes of earlier tries stay. A deposit
// that is in the record belongs to this command alone.
func noteOutcome(network *config.Network, tx *record.OperatorTx, err error) {
	switch hash := crypto.Keccak256Hash(tx.Funding); {
	case err == nil && len(tx.Funding) > 0 && tx.Tag != 0:
		note(network, func(n *config.Notes) { n.Deposits[hash], n.DepositTags[hash] = tx.Nonce, []uint64{tx.Tag} })
	case (err == nil || jsonrpc.Inconclusive(err)) && slices.Contains(notedOrders, tx.Kind):
		noteOrder(network, tx, err != nil)
	case err == nil || jsonrpc.Inconclusive(err):
	case len(tx.Funding) > 0:
		note(network, func(n *config.Notes) { n.DepositTags[hash] = withoutLast(n.DepositTags[hash], tx.Tag) })
	case tx.Kind == record.RetireSigner:
		note(network, func(n *config.Notes) { n.Retired = withoutLast(n.Retired, tx.Signer) })
	}
}

// notedOrders are the kinds of transaction that a recovery must not undo unnoticed.
var notedOrders = []record.OperatorTxKind{record.SetOperator, record.SetChain, record.AllowWithdrawals}

// noteOrder notes one of those that has taken effect, or may have.
func noteOrder(network *config.Network, tx *record.OperatorTx, isInDoubt bool) {
	order := config.OrderNote{Genesis: network.Genesis.Hash(), Nonce: tx.Nonce, IsInDoubt: isInDoubt, Address: tx.Signer}
	isOutdated := func(last config.OrderNote) bool { return last.Genesis == order.Genesis && last.Nonce > order.Nonce } // by --nonce
	switch {
	case tx.Kind == record.SetOperator:
		note(network, func(n *config.Notes) {
			if !isOutdated(n.Orders[config.OperatorOrder]) {
				n.NoteOperator(order)
			}
		})
	case tx.Kind == record.SetChain && tx.Chain.FeeRecipient != nil:
		order.Address = *tx.Chain.FeeRecipient
		note(network, func(n *config.Notes) { n.Orders[config.RecipientOrder+tx.Chain.Name] = order })
	case tx.Kind == record.AllowWithdrawals:
		order.Amount = &tx.Amount
		note(network, func(n *config.Notes) {
			last := n.Orders[config.CapOrder+tx.Chain.Name]
			mayStillHold := isInDoubt && last.Genesis == order.Genesis && last.Amount != nil && last.Amount.Lt(order.Amount)
			if !isOutdated(last) && !mayStillHold {
				n.Orders[config.CapOrder+tx.Chain.Name] = order
			}
		})
	}
}

func withoutLast[T comparable](list []T, unwanted T) []T {
	for i, item := range slices.Backward(list) {
		if item == unwanted {
			return slices.Delete(list, i, i+1)
		}
	}
	return list
}
