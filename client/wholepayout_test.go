//go:build linux

package client

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestCopiesOfAWholeBalancesPayoutMayDifferInTheirAmount(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		own, chain := crypto.PubkeyToAddress(key.PublicKey), network.Chains[0]
		made := accountAt(1, object{
			"hash": common.Hash{1}, "to": own, "chainId": hexutil.Uint64(chain.ChainID), "amount": "0x5", "status": "credited", "tag": "0x3",
		})
		for tag, want := range map[uint64]error{0: nil, 3: nil, 4: ErrNonceTooLow} {
			c := clientOf(nodeWith(t, jsonrpc.Methods{
				"keelhaul_getPayouts": scripted(accountAt(0), made), "keelhaul_payout": scripted(refusal.NonceTooLow),
			}))
			p, err := c.Payout(t.Context(), key, PayoutOptions{Chain: chain.Name, Nonce: new(uint64), Tag: tag})
			if !errors.Is(err, want) || err == nil && p.Amount.Int64() != 5 {
				t.Errorf("the repeat with the tag %d gives %+v and %v", tag, p, err)
			}
			p, err = c.Record.WaitForPayout(t.Context(), Payout{Hash: common.Hash{2}, To: own, ChainID: chain.ChainID, Tag: tag})
			if (err == nil) != (tag == 3) || err == nil && p.Amount.Int64() != 5 {
				t.Errorf("the wait with the tag %d gives %+v and %v", tag, p, err)
			}
		}
	})
}
