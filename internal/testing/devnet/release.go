package devnet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// ReleaseOf returns the latest release that a keelhaul program runs, which is the one of the networks that it founds.
func ReleaseOf(ctx context.Context, program string) (genesis.Release, error) {
	scratch, err := os.MkdirTemp("", "keelhaul-release-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(scratch)
	dir := filepath.Join(scratch, "config")
	args := []string{"init", "--dir", dir}
	for _, role := range []string{"gateways", "sequencers", "chains", "settlement", "oracles"} {
		args = append(args, "--"+role, "127.0.0.1")
	}
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%s cannot found a network (%w), so name a keelhaul program: %s", program, err, output)
	}
	network, err := config.Load(dir)
	if err != nil {
		return 0, err
	}
	return network.Genesis.FirstRelease(), nil
}
