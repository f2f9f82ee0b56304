package main

import (
	"context"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestARefusedRetirementLeavesNoNote(t *testing.T) {
	network := &config.Network{Dir: t.TempDir()}
	tx := &record.OperatorTx{Kind: record.RetireSigner, Signer: rulestest.AddressOf(rulestest.SignerKey)}
	refused := &jsonrpc.Error{Code: refusal.NonceTooHigh.Code()}
	for i, try := range []struct {
		outcome error
		notes   int
	}{{refused, 0}, {context.DeadlineExceeded, 1}, {refused, 1}, {nil, 2}} {
		noteOperatorTx(network, tx)
		noteOutcome(network, tx, try.outcome)
		if notes, err := network.ReadNotes(disk.OS); err != nil || len(notes.Retired) != try.notes {
			t.Errorf("try %d leaves %v and %v", i, notes, err)
		}
	}
}
