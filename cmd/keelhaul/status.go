package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
)

type statusCmd struct {
	configFlags
	Wait time.Duration `placeholder:"TIME" help:"Wait up to this long, such as 2m, until the network has no problem."`
	JSON bool          `help:"Print the status as JSON."`

	IgnoreCollateral bool `help:"Do not wait or fail for a debt, a slashed bond, a lack of collateral, or withdrawals at a cap."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	network, err := c.load()
	if err != nil {
		return err
	}
	m := monitor.New(network, 2*time.Second)
	deadline := time.Now().Add(c.Wait)
	overview := m.Poll(ctx)
	for {
		hasRates := overview.Traffic != nil // Rates of traffic are known only after the second poll.
		waitsForHealth := !overview.IsHealthy(c.IgnoreCollateral) && time.Now().Before(deadline)
		if hasRates && !waitsForHealth {
			break
		}
		time.Sleep(time.Second / 2)
		overview = m.Poll(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if err := witnessRecord(ctx, network, overview); err != nil {
		overview.Problems = slices.Insert(overview.Problems, 0, err.Error())
	}
	if c.JSON {
		err = printJSON(overview)
	} else {
		err = overview.Print(os.Stdout)
	}
	if err == nil && !overview.IsHealthy(c.IgnoreCollateral) {
		err = errors.New("the network has problems; docs/alerts.md says what to do about each")
	}
	return err
}

func printJSON(v any) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(v)
}
