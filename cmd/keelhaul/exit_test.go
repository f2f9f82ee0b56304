package main

import (
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/outsider"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// newExit returns the exit of an EVM chain on which three addresses have been paid 100 wei each. The first still has that,
// the second was a contract that has destroyed itself, and the third is a contract with 7 wei left.
func newExit(t *testing.T, now exitStatus) *chainExit {
	owner, destroyed, contract, paid := common.Address{1}, common.Address{2}, common.Address{3}, uint256.NewInt(100)
	g := rulestest.SmallGenesis()
	g.InitialBalance, g.Alloc = new(uint256.Int), map[common.Address]*uint256.Int{owner: paid, destroyed: paid, contract: paid}
	g.Chains[0].Engine, now.Name = genesis.EVM, g.Chains[0].Name
	answers := func(of map[common.Address]string) func(context.Context, jsonrpc.Params) (any, error) {
		return func(_ context.Context, p jsonrpc.Params) (any, error) {
			var address common.Address
			err := p.Bind(&address, new(string))
			return of[address], err
		}
	}
	server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_getTransit": func(context.Context, jsonrpc.Params) (any, error) { return []*exitStatus{&now}, nil },
		"eth_getBalance":      answers(map[common.Address]string{owner: "0x64", destroyed: "0x0", contract: "0x7"}),
		"eth_getCode":         answers(map[common.Address]string{owner: "0x", destroyed: "0x", contract: "0x00"}),
	}))
	t.Cleanup(server.Close)
	mirror, err := machine.NewMirror(g, 0, nil)
	rulestest.Must(t, err)
	members := jsonrpc.NewHedgedCaller(time.Minute, func() []string { return []string{server.URL} })
	return &chainExit{
		settlementClient: &settlementClient{Network: &config.Network{Genesis: g}, members: members},
		name:             now.Name, gateways: []string{server.URL}, follower: &outsider.Follower{Mirror: mirror},
	}
}

func TestALeavingChainMovesWhatItsOwnersReallyHave(t *testing.T) {
	for _, c := range []struct {
		name                string
		supply, lost, moved uint64
	}{
		{"only the contract's ether is lost", 107, 7, 100},
		{"balances beyond the supply are cut", 60, 47, 60},
		{"ether that no account shows is lost too", 157, 57, 100},
	} {
		status := exitStatus{Supply: hexutil.U256{c.supply}}
		e := newExit(t, status)
		e.mayAbandon.SetUint64(c.lost - 1)
		if _, err := e.balances(t.Context(), &status); err == nil {
			t.Errorf("%s: more is lost than the operator allows", c.name)
		}
		e.mayAbandon.SetUint64(c.lost)
		due, err := e.balances(t.Context(), &status)
		if err != nil || len(due) != 1 || due[0].Balance.Uint64() != c.moved {
			t.Errorf("%s: got %v, %v", c.name, due, err)
		}
	}
}

// The chain has pruned the follower's block. Only the second address differs from case to case.
func TestALeavingChainIsReadAlthoughItsStateIsPrunedMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		code     string
		isClosed bool
		moved    uint64
	}{
		"it has begun to spend on the open chain":    {"0x", false, 200},
		"it is a contract that has paid all out":     {"0x00", false, 100},
		"the same on the closed chain":               {"0x00", true, 100},
		"its creation has paid all out, and no code": {"0x", true, 100},
	} {
		status := exitStatus{Supply: hexutil.U256{c.moved + 7}}
		e := newExit(t, status)
		if c.isClosed {
			e.Genesis.Chains[0].ClosedAt = 1
		}
		atBlock200 := func(answers ...string) jsonrpc.Method {
			return func(_ context.Context, p jsonrpc.Params) (any, error) {
				var address common.Address
				var block hexutil.Uint64
				if err := p.Bind(&address, &block); err != nil || block != 200 {
					return nil, refusal.Pruned.Because("the state after block %d", block)
				}
				return answers[address[0]-1], nil
			}
		}
		server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
			"eth_getBlockByNumber":    func(context.Context, jsonrpc.Params) (any, error) { return map[string]string{"number": "0xc8"}, nil },
			"eth_getBalance":          atBlock200("0x64", "0x0", "0x7"),
			"eth_getCode":             atBlock200("0x", c.code, "0x00"),
			"eth_getTransactionCount": atBlock200("0x0", "0x1", "0x1"),
		}))
		defer server.Close()
		e.gateways, e.mayAbandon = []string{server.URL}, uint256.Int{7}
		due, err := e.balances(t.Context(), &status)
		if err != nil || 100*len(due) != int(c.moved) || due[0].Balance.Uint64() != 100 {
			t.Errorf("%s: got %v, %v", name, due, err)
		}
	}
}

func TestAPayoutDuringTheCheckOfALeavingChainIsNoLoss(t *testing.T) {
	e := newExit(t, exitStatus{PaidIn: hexutil.U256{25}, Pending: hexutil.U256{10}})
	e.mayAbandon.SetUint64(7)
	for supply, isEnough := range map[uint64]bool{70: true, 69: false} {
		err := e.checkSince(t.Context(), &exitStatus{Supply: hexutil.U256{supply}, PaidIn: hexutil.U256{5}})
		if (err == nil) != isEnough {
			t.Errorf("with an earlier supply of %d: %v", supply, err)
		}
	}
}

func TestAWaitingWithdrawalKeepsNoChainFromClosing(t *testing.T) {
	e := newExit(t, exitStatus{Withdrawing: hexutil.U256{50}})
	e.mayAbandon.SetUint64(7)
	for supply, isExplained := range map[uint64]bool{157: true, 158: false} {
		if err := e.checkSince(t.Context(), &exitStatus{Supply: hexutil.U256{supply}}); (err == nil) != isExplained {
			t.Errorf("with a supply of %d: %v", supply, err)
		}
	}
}

func TestAChainThatKeepsItsStateNamesTheEtherInItsVault(t *testing.T) {
	status := exitStatus{Supply: hexutil.U256{9e18}, Stray: hexutil.U256{1e18}, Withdrawing: hexutil.U256{2e18}}
	e := newExit(t, status)
	e.keepsState, e.mayAbandonContracts = true, true
	_, err := e.balances(t.Context(), &status)
	for _, words := range []string{"redeem the 6 ", "3 are in the deposit vault", "--abandon 9"} {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%v lacks %q", err, words)
		}
	}
}

func TestNoCommandWaitsForTheBlocksOfAnEmptiedChain(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := newExit(t, exitStatus{Exit: transit.Emptied.String()}).untilEmptied(ctx, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestAChainThatIsDownLosesNoPendingPayout(t *testing.T) {
	e := newExit(t, exitStatus{Pending: hexutil.U256{5}})
	e.follower = nil
	if err := e.checkSince(t.Context(), new(exitStatus)); err != nil {
		t.Error(err)
	}
}

func TestBurnedBaseFeesDoNotStopARemovalButContractsDo(t *testing.T) {
	status := exitStatus{Supply: hexutil.U256{107 + 3*genesis.EVMBaseFee}}
	e := newExit(t, status)
	e.mayAbandon.SetUint64(7)
	e.follower.GasUsed, e.follower.MayHaveContracts = 3, true
	for _, e.mayAbandonContracts = range []bool{false, true} {
		if _, err := e.balances(t.Context(), &status); (err == nil) != e.mayAbandonContracts {
			t.Errorf("with --abandon-contracts=%t: %v", e.mayAbandonContracts, err)
		}
	}
}

// An earlier run has stated the chain's only balance, and was interrupted before it said that this was the last.
func TestAnInterruptedRemovalCanBeFinished(t *testing.T) {
	g := rulestest.SmallGenesis()
	g.Testing, g.InitialBalance = false, new(uint256.Int)
	g.Alloc = map[common.Address]*uint256.Int{rulestest.Bob: uint256.NewInt(500)}
	game, terms := rulestest.NewGame(t, g, t.TempDir()), &record.ChainTerms{Name: g.Chains[0].Name}
	game.Body.Actions = append(game.Body.Actions, record.Complete(1))
	game.EndBlock(game.ChainTxOf(record.RemoveChain, terms))
	stated := &record.OperatorTx{Kind: record.ReturnBalances, Nonce: 1, Chain: terms}
	stated.Balances = string(evm.Credits{}.Append(rulestest.Bob, uint256.NewInt(500)))
	rulestest.Must(t, stated.Sign(game.Genesis, rulestest.OperatorKey))
	game.EndBlock(&record.Action{OperatorTx: stated})

	member := query.ForMember(g, storetest.FilledStore(t, game, 1024, game.Height))
	member.SetReady(true)
	methods := member.Methods()
	methods["keelhaul_move"] = func(_ context.Context, p jsonrpc.Params) (any, error) {
		var encoded hexutil.Bytes
		err := p.Bind(&encoded)
		game.Body.Actions = append(game.Body.Actions, encoded)
		return nil, err
	}
	methods["keelhaul_getTransit"] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if len(game.Body.Actions) > 0 {
			return []*exitStatus{{Name: terms.Name}}, nil
		}
		return member.Methods()["keelhaul_getTransit"](ctx, p)
	}
	server := httptest.NewServer(jsonrpc.Handler(methods))
	defer server.Close()
	network := &config.Network{Genesis: g, Dir: t.TempDir()}
	rulestest.Must(t, os.Mkdir(filepath.Join(network.Dir, "keys"), 0o700))
	rulestest.Must(t, crypto.SaveECDSA(filepath.Join(network.Dir, "keys", "operator.signer"), rulestest.OperatorKey))
	members := jsonrpc.NewHedgedCaller(time.Minute, func() []string { return []string{server.URL} })
	rulestest.Must(t, (&chainExit{settlementClient: &settlementClient{Network: network, members: members}, name: terms.Name}).finish(t.Context()))
	if game.EndBlock(); !game.Rules().Chains[0].HasLeft() {
		t.Error("the record has refused the command's last transaction")
	}
}

func TestAChainThatKeepsItsStateIsNotClosedOnAPayout(t *testing.T) {
	e := newExit(t, exitStatus{Pending: hexutil.U256{5e18}})
	e.keepsState, e.mayAbandonContracts = true, true
	if err := e.checkSince(t.Context(), new(exitStatus)); err == nil || !strings.Contains(err.Error(), "--abandon 5") {
		t.Errorf("the check ends with %v", err)
	}
	if bound := e.bound(); bound.Uint64() != 1 {
		t.Errorf("the record would let %s wei pass", bound.Dec())
	}
}

func TestAChainCannotKeepBalancesThatAreStated(t *testing.T) {
	e := newExit(t, exitStatus{Returned: hexutil.U256{5}})
	e.keepsState, e.mayAbandonContracts = true, true
	if err := e.checkSince(t.Context(), new(exitStatus)); err == nil || !strings.Contains(err.Error(), "without --keeps-state") {
		t.Errorf("the check ends with %v", err)
	}
}

func TestAnOrderIsCheckedAgainOnceItIsSigned(t *testing.T) {
	server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_collateral": func(context.Context, jsonrpc.Params) (any, error) {
			return collateral{KeyChanges: new(hexutil.Uint64)}, nil
		},
		"keelhaul_move": func(context.Context, jsonrpc.Params) (any, error) { return true, nil },
	}))
	defer server.Close()
	network := &config.Network{Genesis: rulestest.SmallGenesis(), Dir: t.TempDir()}
	rulestest.Must(t, os.Mkdir(filepath.Join(network.Dir, "keys"), 0o700))
	rulestest.Must(t, crypto.SaveECDSA(filepath.Join(network.Dir, "keys", "operator.signer"), rulestest.OperatorKey))
	s := &settlementClient{Network: network, members: jsonrpc.NewHedgedCaller(time.Minute, func() []string { return []string{server.URL} })}
	tx := &record.OperatorTx{Kind: record.RemoveChain, Chain: &record.ChainTerms{Name: "ferrow"}}
	s.recheck = func(context.Context) error {
		if tx.IsOrder() {
			return errors.New("a contract has been created meanwhile")
		}
		return nil
	}
	if err := s.changeChains(t.Context(), tx); !errors.Is(err, errNotSent) {
		t.Errorf("the order ends with %v", err)
	}
}
