package monitor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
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

// AwaitLatestRules waits until no sequencer leads under the rules of an earlier release, and the gateways have heard that.
func (m *Monitor) AwaitLatestRules(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; {
		leader := m.await(ctx, func(s *nodeStatus) bool { return !s.Leader || !s.EarlierRules })
		if leader == "" {
			break
		}
		if time.Since(began) > chainsPatience {
			return fmt.Errorf("the release is in the record, but has not reached %s; see keelhaul status", leader)
		}
	}
	rpcclient.Sleep(ctx, settleTime)
	return ctx.Err()
}

// CheckIsUpgraded returns an error unless the network is known to follow rules under which this release serves.
func (o *Overview) CheckIsUpgraded() error {
	if o.Release < genesis.Release5 {
		return errors.New("this needs a running network under the rules of release 5 or later; see keelhaul status, " +
			"and after an upgrade run keelhaul admin finish-upgrade")
	}
	return nil
}

// checkReleases reports each node that has gone back to an earlier program. Only a disk can stop that, and not an empty one.
func (o *Overview) checkReleases() {
	for _, n := range o.Nodes {
		if n.State != Down && n.Release < o.Release {
			o.report("%s runs release %d, but release %d is in force; upgrade it", n.Name, n.Release, o.Release)
		}
	}
}
