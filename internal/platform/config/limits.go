package config

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Limits bound what clients can cost one node. Rates are in units a second: a message costs one for each call, or
// for each KiB if that is more. docs/security.md says how to choose them.
type Limits struct {
	Connections        int64 `toml:"connections"`
	AddressConnections int64 `toml:"address_connections"` // open at once; with TLS, also opened in a second
	// A connection that exceeds ConnectionRate is read more slowly. Whoever exceeds the other rates is refused.
	ConnectionRate int64 `toml:"connection_rate"`
	AddressRate    int64 `toml:"address_rate"`      // at a gateway, without an API key
	NodeRate       int64 `toml:"node_address_rate"` // at any other node; the network's own nodes are exempt
	SenderRate     int64 `toml:"sender_rate"`       // in new promises
	// Large messages, running methods and their unread results may take this much memory.
	MemoryMiB        int64 `toml:"memory_mib"`
	AddressMemoryMiB int64 `toml:"address_memory_mib"` // or for one API key
}

// DefaultLimits are safe in public. They give an address what one anonymous user needs; heavier users get API keys.
func DefaultLimits() Limits {
	return Limits{
		Connections: 10_000, AddressConnections: 100, MemoryMiB: 1024, AddressMemoryMiB: 256,
		ConnectionRate: 20_000, AddressRate: 500, NodeRate: 500, SenderRate: 25_000,
	}
}

// LoadTestLimits let one machine offer 200,000 requests a second, at 1.6 units each, and a market maker 8,000 on
// one connection. No single connection can exceed the rate of a sender or of an address.
func LoadTestLimits() Limits {
	return Limits{
		Connections: 50_000, AddressConnections: 10_000, MemoryMiB: 1024, AddressMemoryMiB: 256,
		ConnectionRate: 20_000, AddressRate: 400_000, NodeRate: 100_000, SenderRate: 25_000,
	}
}

// An APIKey gives whoever presents it a rate of their own, in place of their address's.
type APIKey struct {
	Name   string      `toml:"name"`
	SHA256 common.Hash `toml:"sha256"` // of the key, since every host has a copy of network.toml
	Rate   int64       `toml:"rate"`
}

func (t *Topology) validateLimits() error {
	const most = 1e9
	l := &t.Tuning.Limits
	for _, n := range []int64{l.Connections, l.AddressConnections, l.ConnectionRate, l.AddressRate, l.NodeRate, l.SenderRate} {
		if n < 1 || n > most {
			return errors.New("set each rate and number of connections in tuning.limits to between 1 and 10^9")
		}
	}
	if l.AddressMemoryMiB < 96 || l.MemoryMiB < l.AddressMemoryMiB || l.MemoryMiB > most {
		return errors.New("set tuning.limits.address_memory_mib to at least 96, which the largest message needs, and memory_mib no lower")
	}
	for _, key := range t.APIKeys {
		if key.SHA256 == (common.Hash{}) || key.Rate < 1 || key.Rate > most {
			return fmt.Errorf("give the API key %q a sha256, and a rate between 1 and 10^9; keelhaul key api makes one", key.Name)
		}
	}
	return nil
}
