package recovery

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// checkMembers refuses a configuration that lacks a voter of the best log's list. A plan counts logs and anchors among
// the configuration's members, and that voter's may be the only ones that know the last final block.
func (s *Survey) checkMembers() error {
	best := s.bestLog()
	if best == nil {
		return nil
	}
	for _, voter := range best.Voters {
		if _, isListed := s.Network.Node(voter); !isListed && !s.Network.IsRemoved(voter) {
			return fmt.Errorf("the log of %s has the member %s, which this %s lacks; use the current file, from any host",
				best.member, voter, config.TopologyFile)
		}
	}
	return nil
}
