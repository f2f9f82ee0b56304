package main

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record"
)

func TestSendFindsAChainWhoseNameHasCapitals(t *testing.T) {
	network := &client.Network{Chains: []client.Chain{{Name: "Quay", ChainID: 1}, {Name: "ferrow", ChainID: 2}}}
	var send sendCmd
	send.Chains = []string{"Quay", "quay", "Ferrow"}
	ids := send.findChains(network)
	_, calls, err := send.calls(new(client.Options))
	for i, want := range []client.Chain{network.Chains[0], network.Chains[0], network.Chains[1]} {
		if err != nil || ids[i] != want.ChainID || calls[i].Chain != want.Name {
			t.Fatalf("the legs are for %v, in %+v: %v", ids, calls, err)
		}
	}
}

func TestARepeatedSetChainHasNothingToDo(t *testing.T) {
	chain := &genesis.Chain{GasLimit: 5, FeeRecipient: common.Address{1}}
	for terms, want := range map[*record.ChainTerms]bool{
		{GasLimit: 5}: true, {FeeRecipient: &common.Address{1}}: true,
		{GasLimit: 6}: false, {GasLimit: 5, FeeRecipient: new(common.Address)}: false,
	} {
		if hasTerms(chain, terms) != want || hasTerms(nil, terms) {
			t.Errorf("that the chain has %+v should be %t", terms, want)
		}
	}
}

func TestADepositOfAnotherPayerIsNoRepeat(t *testing.T) {
	own, other := strings.Repeat("1", 64), strings.Repeat("2", 64)
	key, _ := parsePrivateKey(own)
	transfer := &types.LegacyTx{Gas: 21000, GasPrice: big.NewInt(1), To: &payments.DepositVault}
	raw, _ := types.MustSignNewTx(key, types.NewEIP155Signer(big.NewInt(1)), transfer).MarshalBinary()
	for c, isRepeat := range map[*depositCmd]bool{{Key: &own, From: "Quay"}: true, {Key: &other}: false, {Key: &own, From: "ferrow"}: false} {
		if err := c.checkRepeat(&fundedDeposit{Tx: raw, chain: "quay"}); (err == nil) != isRepeat {
			t.Errorf("with the key %s and the chain %q: %v", *c.Key, c.From, err)
		}
	}
}
