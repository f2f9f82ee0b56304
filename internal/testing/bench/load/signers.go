package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// askTimeout bounds one gateway's answer about a signer.
const askTimeout = 5 * time.Second

// addedSigners holds the keys that the operator has added since the genesis, as far as receipts have shown them.
type addedSigners struct {
	mu    sync.Mutex // held while the gateways are asked, so that a new key is asked about once
	known map[common.Address]bool
}

// has reports whether the key is an active signer, or was one when it was first seen.
func (s *addedSigners) has(gateways []string, signer common.Address) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isSigner, wasAsked := s.known[signer]; wasAsked {
		return isSigner
	}
	for _, url := range gateways {
		var network struct{ Signers []common.Address }
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		err := jsonrpc.Call(ctx, url, &network, "keelhaul_network", map[string]common.Address{"signer": signer})
		cancel()
		if err == nil {
			s.known[signer] = slices.Contains(network.Signers, signer)
			break
		}
	}
	return s.known[signer]
}
