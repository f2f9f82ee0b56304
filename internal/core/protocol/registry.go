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

// WantChains asks for Chains. The sender repeats it, in case it has missed a change.
type WantChains struct {
	// Known is the version of the sender's list.
	Known uint64 `pb:"1"`
}

// Chains answers WantChains, and is also sent unasked when the list changes.
type Chains struct {
	// Registry is nil if the asker's list is as new as the sender's.
	Registry *genesis.Registry `pb:"1"`
}
