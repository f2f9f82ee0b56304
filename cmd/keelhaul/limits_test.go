package main

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/promise"
)

var oneChain = &client.Network{
	Chains: []client.Chain{{Name: "ferrow", ChainID: 1, BaseFee: 1e8}}, PenaltyMultiple: 10, MaxPenalty: big.NewInt(1e18),
}

// parseCommand parses the arguments of send.
func parseCommand(arguments string) (*sendCmd, error) {
	var commands struct {
		Send sendCmd `cmd:""`
	}
	_, err := kong.Must(&commands).Parse(strings.Fields(arguments))
	return &commands.Send, cmp.Or(err, commands.Send.check())
}

func TestTheAdviceAfterAnUnknownOutcomeHasTheSalt(t *testing.T) {
	flags := flagsFor(oneChain, client.Options{Salt: common.Hash{1}})
	if advice := new(sendCmd).advise(client.ErrOutcomeUnknown, nil, flags).Error(); !strings.Contains(advice, "--salt 0x01") {
		t.Error(advice)
	}
}

func TestTheAdviceAfterAnUnknownOutcomeHasTheLimits(t *testing.T) {
	flags := flagsFor(oneChain, client.Options{
		MaxBlocksAhead: 1, MinPenalty: big.NewInt(5e17), Blocks: []client.BlockRange{{ChainID: 1, Max: 17}},
		ExpiresAt: time.UnixMilli(9000),
	})
	advice := new(sendCmd).advise(client.ErrOutcomeUnknown, nil, flags).Error()
	if !strings.HasSuffix(advice, "--min-penalty 0.5 --max-blocks-ahead 1 --block ferrow=..17 --expires-at 9000") {
		t.Error(advice)
	}
	send, err := parseCommand("send --block Quay=5 --block otterby=6.." + flags)
	if err != nil || !slices.Equal(send.Block, []blockFlag{{"Quay", 5, 5}, {"otterby", 6, 0}, {"ferrow", 0, 17}}) {
		t.Errorf("got %v, %v", send.Block, err)
	}
}

func TestNoFlagIsDroppedSilently(t *testing.T) {
	for _, arguments := range []string{
		"send --max-blocks-ahead 0", "send --expires-in 0s", "send --expires-at 0", "send --block ferrow",
		"send --block ferrow=0", "send --block ferrow=..", "send --block =5", "send --penalty 0",
		"send --beneficiary 0x0000000000000000000000000000000000000000",
		fmt.Sprintf("send --bind --tx %#x", mustEncode(txtest.Transfer(1, 0))),
		fmt.Sprintf("send --key 01 --tx %#x", mustEncode(txtest.Transfer(1, 0))),
	} {
		if _, err := parseCommand(arguments); err == nil {
			t.Errorf("%s is accepted", arguments)
		}
	}
}

func mustEncode(tx *types.Transaction) []byte {
	raw, _ := tx.MarshalBinary()
	return raw
}

func TestTheAdviceOnAPenaltyNamesATipThatBuysIt(t *testing.T) {
	advice := penaltyAdvice(oneChain, []*types.Transaction{txtest.Transfer(1, 0)}, big.NewInt(1e16))
	send, err := parseCommand("send " + advice[strings.Index(advice, "--tip"):])
	for tip, isEnough := range map[uint64]bool{send.Tip.wei: true, send.Tip.wei - 1: false} {
		if penalty := 10 * 21_000 * (1e8 + tip); err != nil || (penalty >= 1e16) != isEnough {
			t.Errorf("%s: a tip of %d wei buys %d (%v)", advice, tip, penalty, err)
		}
	}
}

func TestClaimDoesNotWarnOfAPromiseThatIsJudged(t *testing.T) {
	text := afterClaim(new(promise.Receipt), client.Verdict{Status: client.Honored}, false)
	if !strings.Contains(text, "is honored") || strings.Contains(text, "debt") {
		t.Error(text)
	}
}
