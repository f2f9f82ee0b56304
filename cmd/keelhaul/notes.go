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
		note(network, func(n *config.Notes) { n.Deposits[crypto.Keccak256Hash(tx.Funding)] = tx.Nonce })
	}
}

// noteOutcome takes back the note of a retirement that was refused. The notes of earlier tries stay.
func noteOutcome(network *config.Network, tx *record.OperatorTx, err error) {
	if tx.Kind != record.RetireSigner || err == nil || jsonrpc.Inconclusive(err) {
		return
	}
	note(network, func(n *config.Notes) {
		if i := slices.Index(n.Retired, tx.Signer); i >= 0 {
			n.Retired = slices.Delete(n.Retired, i, i+1)
		}
	})
}
