package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

func TestADepositThatASuccessorHasKeptIsNotPaidAgain(t *testing.T) {
	network := &config.Network{Dir: t.TempDir()}
	tx := &record.OperatorTx{Kind: record.DepositBond, Nonce: 3, Amount: *uint256.NewInt(400), Funding: []byte("a transfer")}
	var kept transit.Unannounced
	kept.TxHash, kept.Amount, kept.Purpose = crypto.Keccak256Hash(tx.Funding), tx.Amount, tx.Purpose()
	find := func(nonce uint64) (bool, error) {
		notes, err := network.ReadNotes(disk.OS)
		if err != nil {
			t.Fatal(err)
		}
		return findUnannounced([]transit.Unannounced{kept}, notes, tx, nonce)
	}
	if _, err := find(3); err == nil {
		t.Error("without a note, the command does not stop")
	}
	noteOperatorTx(network, tx)
	for nonce, want := range map[uint64]bool{3: true, 4: false} {
		if isFound, err := find(nonce); isFound != want || err != nil {
			t.Errorf("nonce %d gives %t and %v", nonce, isFound, err)
		}
	}
}

func TestARepeatedDepositThatReachesNoMemberIsNotCalledRefused(t *testing.T) {
	dir := t.TempDir()
	topology := config.Topology{Tuning: config.DefaultTuning()}
	g := rulestest.SmallGenesis()
	for name, role := range map[string]config.Role{
		"gateway": config.Gateway, "sequencer": config.Sequencer, "member": config.Settlement, "oracle": config.Oracle,
		g.Chains[0].Name: config.ChainRole, g.Chains[1].Name: config.ChainRole,
	} {
		node := config.Node{Name: name, Role: role, HTTP: fmt.Sprint("127.0.0.1:", 1+len(topology.Nodes))}
		if role.HasPeerPort() {
			node.Peer = node.HTTP + "0"
		}
		topology.Nodes = append(topology.Nodes, node)
	}
	_, err := config.Create(dir, g, topology)
	rulestest.Must(t, err)
	ended, cancel := context.WithCancel(t.Context()) // No call is made.
	cancel()
	command := new(depositCmd)
	command.Config, command.Nonce = dir, new(uint64)
	if err := command.Run(ended); !errors.As(err, new(promisedError)) {
		t.Errorf("got %v", err)
	}
}

func TestAKeptDepositConfirmsNoneOfAnotherPayer(t *testing.T) {
	g := rulestest.SmallGenesis()
	kept := transit.Unannounced{Chain: 1}
	kept.From = rulestest.AddressOf(rulestest.SignerKey)
	payer, other := fmt.Sprintf("%x", crypto.FromECDSA(rulestest.SignerKey)), fmt.Sprintf("%x", crypto.FromECDSA(rulestest.StandbyKey))
	for name, c := range map[string]struct {
		command depositCmd
		want    int
	}{
		"no flags":       {depositCmd{}, 1},
		"the same flags": {depositCmd{Key: &payer, From: g.Chains[1].Name}, 1},
		"another key":    {depositCmd{Key: &other}, 0},
		"another chain":  {depositCmd{Key: &payer, From: g.Chains[0].Name}, 0},
	} {
		if got, err := c.command.ofThisPayer(g, []transit.Unannounced{kept}); len(got) != c.want || err != nil {
			t.Errorf("%s: got %v and %v", name, got, err)
		}
	}
}

func TestAKeptDepositConfirmsOnlyOneCommand(t *testing.T) {
	unknown, refused := context.DeadlineExceeded, &jsonrpc.Error{Code: refusal.NonceTooLow.Code()}
	for name, c := range map[string]struct {
		outcomes []error // of the commands with the tags 1, 2 and so on, which signed the same transfer
		owner    uint64
	}{
		"one command":            {[]error{unknown}, 1},
		"the second was refused": {[]error{unknown, refused}, 1},
		"the first was refused":  {[]error{refused, unknown}, 2},
		"the second succeeded":   {[]error{unknown, nil}, 2},
		"neither knows":          {[]error{unknown, unknown}, 1},
	} {
		network := &config.Network{Dir: t.TempDir()}
		tx := &record.OperatorTx{Kind: record.DepositBond, Nonce: 3, Amount: *uint256.NewInt(400), Funding: []byte("a transfer")}
		var kept transit.Unannounced
		kept.TxHash, kept.Amount, kept.Purpose = crypto.Keccak256Hash(tx.Funding), tx.Amount, tx.Purpose()
		for _, outcome := range c.outcomes {
			tx.Tag++
			noteOperatorTx(network, tx)
			noteOutcome(network, tx, outcome)
		}
		notes, err := network.ReadNotes(disk.OS)
		rulestest.Must(t, err)
		for tx.Tag = range uint64(4) {
			isFound, err := findUnannounced([]transit.Unannounced{kept}, notes, tx, 3)
			if isFound != (tx.Tag == 0 || tx.Tag == c.owner) || err != nil {
				t.Errorf("%s: the tag %d gives %t and %v", name, tx.Tag, isFound, err)
			}
		}
	}
}

// Guarantees: G51.
func TestADepositThatTheRecordHasCutDownIsNoSuccess(t *testing.T) {
	g := rulestest.SmallGame(t)
	transfer := hexutil.Bytes(g.TransferOf(rulestest.Ferrow, 0, 4e18))
	for landed, want := range map[uint64]string{4e18: "<nil>", 1e18: "only 1 of the deposit's 4 ether have taken effect"} {
		member := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"keelhaul_getTransit": func(context.Context, jsonrpc.Params) (any, error) {
			deposit := map[string]any{"operatorNonce": "0x2", "tx": transfer, "paid": true, "amount": hexutil.Uint64(landed)}
			return []map[string]any{{"name": "ferrow", "deposits": []any{deposit}}}, nil
		}}))
		defer member.Close()
		members := jsonrpc.NewHedgedCaller(time.Minute, func() []string { return []string{member.URL} })
		err := (&settlementClient{Network: &config.Network{Genesis: g.Config}, members: members}).payDeposit(t.Context(), nil, 2)
		if !strings.HasPrefix(fmt.Sprint(err), want) || err != nil && !errors.As(err, new(promisedError)) {
			t.Errorf("after %d wei have landed, got %v; want %s, with exit code 3", landed, err, want)
		}
	}
}

func TestADepositPaysNoMoreThanItsHighestGasPrice(t *testing.T) {
	type object = map[string]any
	for name, c := range map[string]struct {
		baseFee, lowest, suggested hexutil.Uint64
		flag, want                 uint64 // A want of 0 is a refusal.
	}{
		"an honest suggestion":   {1e8, 1e8, 3e8, 0, 3e8},
		"a wild suggestion":      {1e8, 1e8, 1e16, 0, 1e11},
		"a wild base fee":        {1e16, 1e8, 1e8, 0, 0},
		"a wild minimum":         {1e8, 1e16, 1e16, 0, 0},
		"a limit that is raised": {1e8, 2e11, 4e11, 3e11, 3e11},
	} {
		methods := jsonrpc.Methods{}
		for method, answer := range map[string]any{
			"keelhaul_network":        object{"slotMs": "0x7d0", "settlementBlockMs": "0x3e8", "chains": []object{{"name": "quay", "chainId": "0x1"}}},
			"keelhaul_slots":          []object{{"chainId": "0x1", "minGasPrice": c.lowest, "suggestedGasPrice": c.suggested}},
			"eth_getTransactionCount": "0x0", "eth_getBalance": "0xffffffffffffffffffff",
		} {
			methods[method] = func(context.Context, jsonrpc.Params) (any, error) { return answer, nil }
		}
		gateway := httptest.NewServer(jsonrpc.Handler(methods))
		defer gateway.Close()
		gateways, err := client.Dial(t.Context(), gateway.URL)
		rulestest.Must(t, err)
		command := depositCmd{MaxGasPrice: gweiAmount{wei: c.flag}}
		tx, err := command.transferToVault(t.Context(), gateways, client.Chain{Name: "quay", ChainID: 1, BaseFee: uint64(c.baseFee)}, rulestest.BobKey, nil)
		if err != nil && (c.want != 0 || !strings.Contains(err.Error(), "--max-gas-price")) {
			t.Errorf("%s: %v", name, err)
		} else if err == nil && tx.GasPrice().Uint64() != c.want {
			t.Errorf("%s: it pays %s wei a gas; want %d", name, tx.GasPrice(), c.want)
		}
	}
}
