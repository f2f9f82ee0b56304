package monitor

import (
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// CheckAllRun returns an error that names each node which is not known to run the release.
func (o *Overview) CheckAllRun(release genesis.Release) error {
	var others []string
	for _, n := range o.Nodes {
		if n.State == Down {
			others = append(others, n.Name+" is down")
		} else if n.Release != release {
			others = append(others, fmt.Sprintf("%s runs release %d", n.Name, n.Release))
		}
	}
	if len(others) > 0 {
		return fmt.Errorf("every node must run release %d first, but %s", release, strings.Join(others, ", "))
	}
	return nil
}
