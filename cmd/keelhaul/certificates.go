package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// monitorForCertificates returns the network's monitor, unless a node may still go back to release 1, which cannot read
// what these commands write.
func (f configFlags) monitorForCertificates(ctx context.Context) (*monitor.Monitor, error) {
	network, err := f.load()
	if err != nil {
		return nil, err
	}
	m := monitor.New(network, 2*time.Second)
	if !network.HasAuthority() {
		return m, m.Poll(ctx).CheckIsUpgraded()
	}
	return m, nil
}

type authorityCmd struct{ configFlags }

func (c *authorityCmd) Run(ctx context.Context) error {
	if _, err := c.monitorForCertificates(ctx); err != nil {
		return err
	}
	if err := config.AddAuthority(c.configDir()); err != nil {
		return err
	}
	fmt.Println("Made a new authority. Back up the directory afresh, ship it to every host, and run keelhaul key certificate.")
	return nil
}

type certificateCmd struct {
	configFlags
	Names []string `arg:"" optional:"" name:"name" help:"Nodes, or operator (default: all)."`
}

func (c *certificateCmd) Run(ctx context.Context) error {
	m, err := c.monitorForCertificates(ctx)
	if err != nil {
		return err
	}
	if err := m.AwaitFile(ctx); err != nil { // A node that lacks the authority would refuse the new certificates.
		return err
	}
	if err := config.RenewCertificates(c.configDir(), c.Names...); err != nil {
		return err
	}
	// Any other node may have a certificate from an authority only on its host, which shipping would overwrite.
	for _, node := range m.AwaitingHTTPS(ctx) {
		if len(c.Names) > 0 && !slices.Contains(c.Names, node.Name) {
			continue
		}
		if isIssued, err := config.IssueFirstHTTPS(c.configDir(), node); err != nil {
			return err
		} else if isIssued {
			fmt.Printf("Made %s a certificate for HTTPS, which it serves once that is shipped and it restarts.\n", node.Name)
		}
	}
	network, err := c.load()
	if err != nil {
		return err
	}
	for _, status := range m.Poll(ctx).Nodes {
		isChosen := len(c.Names) == 0 || slices.Contains(c.Names, status.Name)
		if isChosen && status.State == monitor.Down && network.LacksHTTPSCertificate(status.Name) {
			fmt.Printf("%s is down, and got no certificate for HTTPS. Unless its host has one, start it without https, and then "+
				"turn that on and run this again.\n", status.Name)
		}
	}
	fmt.Println("Renewed. Ship the configuration, which nodes take up with no restart, and run keelhaul key revoke.")
	return nil
}

type revokeCmd certificateCmd

func (c *revokeCmd) Run(ctx context.Context) error {
	m, err := c.monitorForCertificates(ctx)
	if err != nil {
		return err
	}
	isNamed := func(name string) bool { return len(c.Names) == 0 || slices.Contains(c.Names, name) }
	if err := m.AwaitCertificates(ctx, isNamed); err != nil {
		return err
	}
	if err := config.RevokeEarlierCertificates(c.configDir(), c.Names...); err != nil {
		return err
	}
	fmt.Println("Revoked the earlier certificates. A node accepts them until the configuration is shipped to it.")
	return nil
}
