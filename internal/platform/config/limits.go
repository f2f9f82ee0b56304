package config

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Limits bound what clients can cost one node. Rates are in units a second. A message costs one unit for each call in
// it, or one unit for each KiB if that is more. docs/security.md says how to choose the limits.
type Limits struct {
	// Connections is how many client connections may be open at once.
	Connections int64 `toml:"connections"`
	// AddressConnections is how many connections one IP address may have open at once. With TLS, it is also how many
	// the address may open in a second.
	AddressConnections int64 `toml:"address_connections"`
	// ConnectionRate is the rate of one connection. A connection that exceeds it is read more slowly, whereas a client
	// that exceeds one of the other rates is refused.
	ConnectionRate int64 `toml:"connection_rate"`
	// AddressRate is the rate of one IP address without an API key, at a gateway.
	AddressRate int64 `toml:"address_rate"`
	// NodeRate is the rate of one IP address at any node but a gateway. The network's own nodes are exempt.
	NodeRate int64 `toml:"node_address_rate"`
	// SenderRate is how many new promises one sender of transactions, which is an Ethereum account, may get in a
	// second.
	SenderRate int64 `toml:"sender_rate"`
	// MemoryMiB bounds all the memory that clients can make a node hold. Half is for their connections, and so may lower
	// Connections. A quarter is for small calls, and a quarter for large messages, running methods and unread results.
	MemoryMiB int64 `toml:"memory_mib"`
	// AddressMemoryMiB is how much of MemoryMiB one IP address or one API key may take.
	AddressMemoryMiB int64 `toml:"address_memory_mib"`
}

// DefaultLimits returns limits that are safe on the internet. They give an IP address what one anonymous user needs,
// and heavier users get API keys. Four gateways with 25,000 connections each have room for the clients of one that fails.
func DefaultLimits() Limits {
	return Limits{
		Connections: 36_000, AddressConnections: 100, MemoryMiB: 4096, AddressMemoryMiB: 256,
		ConnectionRate: 20_000, AddressRate: 500, NodeRate: 500, SenderRate: 25_000,
	}
}

// LoadTestLimits returns limits that let one machine offer 200,000 requests a second, at 1.6 units each, and let a
// market maker offer 8,000 on one connection. No single connection can exceed the rate of a sender of transactions or
// of an IP address.
func LoadTestLimits() Limits {
	return Limits{
		Connections: 50_000, AddressConnections: 10_000, MemoryMiB: 5632, AddressMemoryMiB: 256,
		ConnectionRate: 20_000, AddressRate: 400_000, NodeRate: 100_000, SenderRate: 25_000,
	}
}

// An APIKey gives the client that presents it a rate of its own, in place of the rate of the client's IP address.
type APIKey struct {
	// Name identifies the key's owner for the operator.
	Name string `toml:"name"`
	// SHA256 is the hash of the key. The key itself is not stored, because every host has a copy of network.toml.
	SHA256 common.Hash `toml:"sha256"`
	// Rate is in units a second, as in Limits.
	Rate int64 `toml:"rate"`
}

const (
	// maxLimit is the largest value of any limit.
	maxLimit = 1e9
	// minAddressMemoryMiB is the memory that the largest message needs.
	minAddressMemoryMiB = 96
)

func (t *Topology) validateLimits() error {
	l := &t.Tuning.Limits
	counts := []int64{l.Connections, l.AddressConnections, l.ConnectionRate, l.AddressRate, l.NodeRate, l.SenderRate}
	for _, n := range counts {
		if n < 1 || n > maxLimit {
			return errors.New("set each rate and number of connections in tuning.limits to between 1 and 10^9")
		}
	}
	if l.AddressMemoryMiB < minAddressMemoryMiB || l.MemoryMiB < l.AddressMemoryMiB || l.MemoryMiB > maxLimit {
		return errors.New("set tuning.limits.address_memory_mib to at least 96, which the largest message needs, and memory_mib no lower")
	}
	for _, key := range t.APIKeys {
		if key.SHA256 == (common.Hash{}) || key.Rate < 1 || key.Rate > maxLimit {
			return fmt.Errorf("give the API key %q a sha256, and a rate between 1 and 10^9; keelhaul key api makes one",
				key.Name)
		}
	}
	return nil
}
