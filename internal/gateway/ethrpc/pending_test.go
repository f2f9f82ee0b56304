package ethrpc

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// A balanceLeader is a leader at which every address has 7 wei left.
type balanceLeader struct{ Backend }

func (balanceLeader) Balance(context.Context, int, common.Address) (*uint256.Int, error) {
	return uint256.NewInt(7), nil
}

func TestPendingCountsOpenPromisesInBalancesAndTrials(t *testing.T) {
	echo := func(_ context.Context, p jsonrpc.Params) (any, error) { return p[1:], nil }
	e := endpointBefore(t, config.ChainRole, jsonrpc.Handler(jsonrpc.Methods{
		"eth_getBalance": echo, "eth_call": echo, "eth_estimateGas": echo, "eth_createAccessList": echo,
	}))
	e.backend = balanceLeader{}
	const (
		sender     = `"0x0000000000000000000000000000000000000001"`
		tx         = `{"from":` + sender + `,"value":"0x8"}`
		overridden = `["pending",{` + sender + `:{"balance":"0x7"}}]`
	)
	for _, c := range []struct{ method, params, want string }{
		{"eth_getBalance", sender + `,"pending"`, `"0x7"`},
		{"eth_getBalance", sender + `,{"blockNumber":"pending"}`, `"0x7"`},
		{"eth_getBalance", sender + `,"latest"`, `["latest"]`},
		{"eth_estimateGas", tx, overridden},
		{"eth_estimateGas", tx + `,null`, overridden},
		{"eth_estimateGas", tx + `,"latest"`, `["latest"]`},
		{"eth_createAccessList", tx + `,"pending"`, overridden},
		{"eth_createAccessList", tx + `,"pending",true`, overridden},
		{"eth_call", tx, `[]`},
		{"eth_call", tx + `,"pending",{` + sender + `:{"balance":"0x9"}}`, `["pending",{` + sender + `:{"balance":"0x9"}}]`},
		{"eth_call", tx + `,"pending",{` + sender + `:{"nonce":"0x1"}},{"time":"0x5"}`,
			`["pending",{` + sender + `:{"balance":"0x7","nonce":"0x1"}},{"time":"0x5"}]`},
	} {
		var p jsonrpc.Params
		if err := json.Unmarshal([]byte("["+c.params+"]"), &p); err != nil {
			t.Fatal(err)
		}
		result, err := e.server().Methods[c.method](t.Context(), p)
		got, isEncoded := result.(jsonrpc.Encoded)
		if !isEncoded {
			got, _ = json.Marshal(result)
		}
		if err != nil || string(got) != c.want {
			t.Errorf("%s(%s): got %s (%v), want %s", c.method, c.params, got, err, c.want)
		}
	}
}

func (balanceLeader) IsClosed(int) bool { return false }
