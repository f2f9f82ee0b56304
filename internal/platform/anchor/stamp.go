package anchor

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A Stamp says at which address, and in which settlement group, a member has last moved its anchor. An anchor that was
// left behind by a move or a recovery fits the directory that was left with it, but the member has gone on elsewhere.
type Stamp [8]byte

// NoStamp is the Stamp of a sequencer's anchor, and of one that was written before release 5.
var NoStamp Stamp

// StampOf returns the Stamp that a member of the network gives its anchor.
func StampOf(network *config.Network, member string) Stamp {
	node, _ := network.Node(member)
	digest := sha256.Sum256(fmt.Append(nil, network.SettlementGroup, " ", node.Peer))
	return Stamp(digest[:len(NoStamp)])
}

// Present returns the members whose present anchors are among those with the given stamps. An anchor without a stamp
// counts only in the first settlement group, and only if no other has one.
func Present(network *config.Network, stamps map[string][]Stamp) (members []string) {
	precedesStamps := network.SettlementGroup == 0
	for _, found := range stamps {
		precedesStamps = precedesStamps && !slices.ContainsFunc(found, func(s Stamp) bool { return s != NoStamp })
	}
	for member, found := range stamps {
		if precedesStamps || slices.Contains(found, StampOf(network, member)) {
			members = append(members, member)
		}
	}
	return members
}
