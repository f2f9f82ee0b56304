package ratelimit

import (
	"context"
	"hash/crc32"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// apiKeys holds the principals of API keys, by the SHA-256 hash of the key.
type apiKeys map[common.Hash]*keyPrincipal

// A keyPrincipal is the principal of an API key, with the key's own rate.
type keyPrincipal struct {
	principal
	// id is the start of the key's hash, in hex.
	id       string
	checksum uint32 // of that hash
	rate     int64
	// valid ends when the key is revoked or gets another rate.
	valid  context.Context
	revoke context.CancelFunc
}

// SetKeys replaces the API keys, and closes the connections that are using any other. Calls must not overlap.
func (g *PortGuard) SetKeys(keys []config.APIKey) {
	before, after := *g.keys.Load(), apiKeys{}
	for _, key := range keys {
		p := before[key.SHA256]
		if p == nil || p.rate != key.Rate {
			p = &keyPrincipal{id: key.ID(), checksum: crc32.ChecksumIEEE(key.SHA256[:]), rate: key.Rate}
			p.valid, p.revoke = context.WithCancel(context.Background())
		}
		after[key.SHA256] = p
	}
	g.keys.Store(&after)
	for hash, p := range before {
		if after[hash] != p {
			p.revoke()
		}
	}
}
