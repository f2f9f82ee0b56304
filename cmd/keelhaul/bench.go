package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/bench"
	"github.com/keelhaul/keelhaul/internal/testing/bench/load"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

type benchCmd struct {
	Workload string    `required:"" type:"path" placeholder:"F" help:"The workload file. See workloads/README.md."`
	Dir      string    `required:"" type:"path" placeholder:"D" help:"The network's directory, as for keelhaul up. The run's history is kept in D/history."`
	Port     int       `placeholder:"P" help:"The first of up to 100 loopback ports (default: 8545, or those that the network had)."`
	Seed     *int64    `placeholder:"N" help:"Use this random seed instead of the workload's."`
	Rate     *float64  `placeholder:"N" help:"Scale the workload's rates and block capacities together, to a peak of N requests a second."`
	Search   bool      `xor:"network" help:"Run the workload at one rate after another, to find the highest rate that meets --p99."`
	P99      float64   `name:"p99" default:"15" placeholder:"MS" help:"With --search, the p99 latency, in milliseconds, to stay under in every 10 s (default: 15)."`
	Config   string    `xor:"network" type:"path" placeholder:"C" help:"Start no network, and send the load to the running network that this configuration directory describes."`
	Program  string    `xor:"network" type:"existingfile" placeholder:"F" help:"Start the nodes from this keelhaul program. If the file is replaced, each node changes at its next restart."`
	Share    string    `default:"1/1" placeholder:"I/N" help:"With --config, divide the senders into N shares, and send the load of share I. keelhaul audit joins the N histories."`
	Start    time.Time `placeholder:"TIME" help:"When the load begins, such as 2030-01-02T15:04:05Z. All shares need the same time."`
	Stay     bool      `help:"Keep clients at a gateway that limps or is overloaded, so that they leave only a dead or silent one."`
	reportFiles
}

func (c *benchCmd) Run(ctx context.Context) error {
	o, err := c.options()
	if err != nil {
		return err
	}
	if c.Search {
		return c.search(ctx, o.Workload)
	}
	// SIGUSR1 ends the load early, and the run is still audited.
	endEarly := make(chan os.Signal, 1)
	signal.Notify(endEarly, syscall.SIGUSR1)
	// Several shares would each end at a different time, and their histories could not be joined.
	if o.Shares == 1 {
		o.Enough = endEarly
	}
	if c.Config == "" {
		err = c.runLocal(ctx, o)
	} else {
		o.Config, err = loadNetwork(c.Config)
		if err == nil {
			err = bench.Run(ctx, o)
		}
	}
	if err != nil {
		return err
	}
	fmt.Printf("The history is in %s.\n", o.History)
	if o.Shares > 1 {
		fmt.Printf("Copy the histories of all %d shares to one machine, and name them to keelhaul audit.\n", o.Shares)
		return nil
	}
	return (&auditCmd{Histories: []string{o.History}, reportFiles: c.reportFiles}).Run(ctx)
}

// options checks the flags, loads the workload, and creates the directories for the reports.
func (c *benchCmd) options() (o bench.Options, err error) {
	o = bench.Options{Start: c.Start, Stay: c.Stay, Progress: os.Stdout}
	_, err = fmt.Sscanf(c.Share, "%d/%d", &o.Share, &o.Shares)
	if err != nil || o.Share < 1 || o.Share > o.Shares {
		return o, errors.New("give --share as I/N, with I from 1 to N")
	}
	suitsAShare := c.Config != "" && !c.Start.IsZero() && c.reportFiles == reportFiles{}
	if o.Shares > 1 && !suitsAShare {
		return o, errors.New("a share needs --config and --start, and has no --report or --html: keelhaul audit makes those from all the shares")
	}
	portWithConfig := c.Config != "" && c.Port != 0
	startWithSearch := c.Search && !c.Start.IsZero()
	if portWithConfig || startWithSearch {
		return o, errors.New("leave out --port with --config, and --start with --search")
	}
	if o.Workload, err = loadWorkload(c.Workload, c.Rate); err != nil {
		return o, err
	}
	if c.Seed != nil {
		o.Workload.Seed = *c.Seed
	}
	o.History = filepath.Join(c.Dir, "history",
		fmt.Sprintf("%s-share%d", time.Now().UTC().Format("20060102-150405"), o.Share))
	o.Share-- // The flag counts shares from 1, and package bench counts them from 0.
	return o, c.makeDirs()
}

// loadWorkload reads a workload file. If rate is not nil, the workload is scaled to that peak rate.
func loadWorkload(path string, rate *float64) (*workload.Workload, error) {
	w, err := workload.Load(path)
	if err == nil && rate != nil {
		err = w.Scale(*rate)
	}
	return w, err
}

// runLocal starts a local network, runs the workload against it, and stops the network.
func (c *benchCmd) runLocal(ctx context.Context, o bench.Options) (err error) {
	release := genesis.LatestRelease
	if c.Program != "" {
		if release, err = devnet.ReleaseOf(ctx, c.Program); err != nil {
			return err
		}
	}
	fmt.Printf("Starting the network in %s.\n", c.Dir)
	o.Local, err = devnet.Up(ctx, devnet.Options{
		Dir: c.Dir, Port: c.Port, Gateways: o.Workload.Gateways(), Standbys: o.Workload.Network.Standbys,
		Zones:  o.Workload.Network.Zones,
		Binary: c.Program,
		Genesis: func(g *genesis.Genesis) {
			o.Workload.Shape(g)
			load.Fund(o.Workload, g)
			g.Release = min(g.Release, release)
		},
		Tuning: func(t *config.Tuning) {
			config.Rate(o.Workload.PeakRate()).SizeLoadTest(t)
			t.MaxAccounts = max(t.MaxAccounts, o.Workload.Rows())
			t.LeadZone = o.Workload.Network.LeadZone
		},
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	if err != nil {
		return err
	}
	o.Config = o.Local.Config
	err = bench.Run(ctx, o)
	return errors.Join(err, o.Local.Stop())
}
