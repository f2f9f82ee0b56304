package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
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
	case err == nil || jsonrpc.Inconclusive(err):
	case len(tx.Funding) > 0:
		note(network, func(n *config.Notes) { n.DepositTags[hash] = withoutLast(n.DepositTags[hash], tx.Tag) })
	case tx.Kind == record.RetireSigner:
		note(network, func(n *config.Notes) { n.Retired = withoutLast(n.Retired, tx.Signer) })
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

// notePauses notes the pauses that the leader shows, which may have been ordered by an earlier release or from another directory,
// and the end of each noted one. It reports whether it has changed the notes.
func notePauses(notes *config.Notes, overview *monitor.Overview) (hasChanged bool) {
	for _, chain := range overview.Chains {
		noted := notes.Pauses[chain.Name]
		if (chain.Paused || (noted.Paused && chain.Accepting)) && noted.TimeMs < overview.TimeMs {
			notes.Pauses[chain.Name], hasChanged = config.PauseNote{Paused: chain.Paused, TimeMs: overview.TimeMs}, true
		}
	}
	return hasChanged
}

// noteChangedPauses asks the nodes for the pauses, which no backup holds. It writes the notes only if they change.
func noteChangedPauses(ctx context.Context, network *config.Network) {
	askedMs := time.Now().UnixMilli()
	overview := monitor.New(network, 2*time.Second).Poll(ctx)
	overview.TimeMs = askedMs // A command that ends during the poll knows better.
	if notes, err := network.ReadNotes(disk.OS); err == nil && notePauses(notes, overview) {
		if err := network.Note(func(n *config.Notes) { notePauses(n, overview) }); err != nil {
			fmt.Fprintf(os.Stderr, "%s was not updated, so a recovery may not know which chains are paused: %v\n", config.NotesFile, err)
		}
	}
}
