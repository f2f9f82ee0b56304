// Package role names the five kinds of node. It imports nothing, so that the protocol can say who may send a message
// without depending on the configuration's files and certificates.
package role

// A Role is what a node does. Its value is the word that network.toml and the command line use.
type Role string

// These are the five roles.
const (
	Gateway    Role = "gateway"
	Sequencer  Role = "sequencer"
	Chain      Role = "chain"
	Settlement Role = "settlement"
	Oracle     Role = "oracle"
)

// HasPeerPort reports whether other nodes dial the nodes of this role. Gateways and oracles have no peer port, because
// a gateway dials the sequencers and an oracle uses HTTP.
func (r Role) HasPeerPort() bool { return r != Gateway && r != Oracle }
