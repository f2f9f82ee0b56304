package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type statusCmd struct {
	Config string        `xor:"network" required:"" type:"path" placeholder:"DIR" help:"The configuration directory. No key is needed."`
	Dir    string        `xor:"network" required:"" type:"path" placeholder:"D" help:"Or the directory of a local network."`
	Wait   time.Duration `placeholder:"TIME" help:"Wait up to this long, such as 2m, for there to be no problem."`
	JSON   bool          `help:"Print JSON."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	network, err := config.Load(cmp.Or(c.Config, devnet.ConfigDir(c.Dir)))
	if err != nil {
		return err
	}
	m, deadline := monitor.New(network, 2*time.Second), time.Now().Add(c.Wait)
	overview := m.Poll(ctx)
	// A rate takes two looks.
	for overview.Traffic == nil || len(overview.Problems) > 0 && time.Now().Before(deadline) {
		time.Sleep(time.Second / 2)
		if overview = m.Poll(ctx); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if c.JSON {
		err = printJSON(overview)
	} else {
		err = overview.Print(os.Stdout)
	}
	if err == nil && len(overview.Problems) > 0 {
		err = errors.New("the network has problems; docs/operating.md says what to do about each")
	}
	return err
}

func printJSON(v any) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(v)
}
