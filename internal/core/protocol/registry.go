package protocol

import (
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/role"
)

// registryRoutes lists the messages that take the list of chains from the record to the nodes that do not read it.
var registryRoutes = []Route{
	{165, WantChains{}, []role.Role{role.Gateway, role.Sequencer, role.Chain}, replicated},
	{166, Chains{}, replicated, []role.Role{role.Gateway, role.Sequencer, role.Chain}},
}

// WantChains asks for Chains. It answers each message that shows a later RegistryVersion than the receiver's.
type WantChains struct{}

// Chains holds the sender's list of chains.
type Chains struct {
	Registry *genesis.Registry `pb:"1"`
}
