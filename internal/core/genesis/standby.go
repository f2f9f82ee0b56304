package genesis

import "strings"

// StandbySuffix follows a chain's name in that of its standby. No name is used twice, so a later standby adds a number.
const StandbySuffix = ".standby"

// ChainNameOfNode returns the name of the chain that a node of the role chain runs. A certificate binds only a name, so
// the name says that.
func ChainNameOfNode(node string) string {
	chain, _, _ := strings.Cut(node, StandbySuffix)
	return chain
}

// ChainOfNode returns the index of the chain that the node with that name runs, or -1.
func (g *Genesis) ChainOfNode(node string) int { return g.ChainByName(ChainNameOfNode(node)) }
