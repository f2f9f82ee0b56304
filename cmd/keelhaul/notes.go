package main

import (
	"fmt"
	"os"
	"reflect"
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

// noteOperatorTx notes a transaction that is about to be sent, if a recovery must know of it. The command may be killed before it
// learns the outcome. The result takes back the note of an order that is refused.
func noteOperatorTx(network *config.Network, tx *record.OperatorTx) (takeBack func()) {
	switch {
	case slices.Contains(notedOrders, tx.Kind):
		return noteOrder(network, tx, true)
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
	return func() {}
}

// noteOutcome takes back the note of a retirement or a deposit that was refused. The notes of earlier tries stay. A deposit
// that is in the record belongs to this command alone.
func noteOutcome(network *config.Network, tx *record.OperatorTx, err error) {
	switch hash := crypto.Keccak256Hash(tx.Funding); {
	case err == nil && len(tx.Funding) > 0 && tx.Tag != 0:
		note(network, func(n *config.Notes) { n.Deposits[hash], n.DepositTags[hash] = tx.Nonce, []uint64{tx.Tag} })
	case err == nil && slices.Contains(notedOrders, tx.Kind):
		noteOrder(network, tx, false)
	case err == nil || jsonrpc.Inconclusive(err):
	case len(tx.Funding) > 0:
		note(network, func(n *config.Notes) { n.DepositTags[hash] = withoutLast(n.DepositTags[hash], tx.Tag) })
	case tx.Kind == record.RetireSigner:
		note(network, func(n *config.Notes) { n.Retired = withoutLast(n.Retired, tx.Signer) })
	}
}

// notedOrders are the kinds of transaction that a recovery must not undo unnoticed.
var notedOrders = []record.OperatorTxKind{record.SetOperator, record.SetChain, record.AllowWithdrawals}

// noteOrder notes one of those that has taken effect, or may have. The result puts back the note before, unless a later one has come.
func noteOrder(network *config.Network, tx *record.OperatorTx, isInDoubt bool) (takeBack func()) {
	order := config.OrderNote{Genesis: network.Genesis.Hash(), Nonce: tx.Nonce, IsInDoubt: isInDoubt, Address: tx.Signer}
	key := config.OperatorOrder
	switch {
	case tx.Kind == record.AllowWithdrawals:
		key, order.Amount = config.CapOrder+tx.Chain.Name, &tx.Amount
	case tx.Kind == record.SetChain && tx.Chain.FeeRecipient != nil:
		key, order.Address = config.RecipientOrder+tx.Chain.Name, *tx.Chain.FeeRecipient
	case tx.Kind == record.SetChain:
		return func() {}
	}
	var last config.OrderNote
	isNoted := false
	note(network, func(n *config.Notes) {
		last = n.Orders[key]
		if isNoted = order.Replaces(last); isNoted {
			n.SetOrder(key, order)
		}
	})
	return func() {
		note(network, func(n *config.Notes) {
			if isNoted && reflect.DeepEqual(n.Orders[key], order) {
				n.SetOrder(key, last)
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
