package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type faultCmd struct {
	Do      string        `arg:"" help:"The fault: kill, power, wipe, rewind, corrupt, pause, stall, isolate, cut, lag, fsync, distance, loss or starve."`
	Target  string        `arg:"" help:"The target: leader, follower, sequencers, gateway, oracle, settlement, all, a zone, or a node's name. Commas separate several."`
	Dir     string        `required:"" type:"path" placeholder:"D" help:"The directory of a running network."`
	For     time.Duration `default:"5s" help:"How long until the fault is undone. Ctrl-C undoes the fault at once."`
	Ms      int           `placeholder:"N" help:"In milliseconds: a lag's delay, what fsync adds to each sync, or a distance's round trip."`
	Percent float64       `placeholder:"P" help:"The share of packets that loss drops, or of time that starve withholds."`
}

func (c *faultCmd) Run(ctx context.Context) error {
	fault := devnet.Fault{Do: c.Do, Target: c.Target, Ms: c.Ms, Percent: c.Percent}
	err := devnet.InjectAt(ctx, c.Dir, fault, c.For, func(targets []string) {
		fmt.Printf("%s: %s, for %v\n", c.Do, strings.Join(targets, ", "), c.For)
	})
	if err == nil {
		fmt.Println("undone")
	}
	return err
}
