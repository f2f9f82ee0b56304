package main

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"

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

// Guarantees: G51.
func TestAnOrderIsNotedBeforeItIsSentAndTakenBackIfItIsRefused(t *testing.T) {
	recipient := common.Address{7}
	for key, tx := range map[string]*record.OperatorTx{
		config.OperatorOrder:           {Kind: record.SetOperator, Signer: recipient},
		config.CapOrder + "quay":       {Kind: record.AllowWithdrawals, Chain: &record.ChainTerms{Name: "quay"}},
		config.RecipientOrder + "quay": {Kind: record.SetChain, Chain: &record.ChainTerms{Name: "quay", FeeRecipient: &recipient}},
	} {
		network := &config.Network{Dir: t.TempDir(), Genesis: rulestest.SmallGenesis()}
		expect := func(when string, isNoted, isInDoubt bool) {
			notes, err := network.ReadNotes(disk.OS)
			if err != nil {
				t.Fatal(err)
			}
			if order, has := notes.Orders[key]; has != isNoted || order.IsInDoubt != isInDoubt || order.Nonce != 0 {
				t.Errorf("%s, the notes have %v", when, notes.Orders)
			}
		}
		takeBack := noteOperatorTx(network, tx)
		expect("if the command is killed", true, true)
		takeBack()
		expect("after a refusal", false, false)
		noteOperatorTx(network, tx)
		noteOutcome(network, tx, nil)
		expect("once it is confirmed", true, false)
		tx.Nonce++
		noteOperatorTx(network, tx)()
		expect("after the refusal of the next", true, false)
	}
}
