package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type faultCmd struct {
	Do     string        `arg:"" help:"The fault: kill, wipe, rewind, corrupt, pause, stall, isolate, cut or lag."`
	Target string        `arg:"" help:"The target: leader, follower, sequencers, gateway, oracle, settlement, or a node's name."`
	Dir    string        `required:"" type:"path" placeholder:"D" help:"The directory of a running network."`
	For    time.Duration `default:"5s" help:"How long until the fault is undone. Ctrl-C undoes the fault at once."`
	Ms     int           `placeholder:"N" help:"For lag, the delay in milliseconds with which the chain receives its messages."`
}

func (c *faultCmd) Run(ctx context.Context) error {
	if c.Ms != 0 && c.Do != "lag" {
		return errors.New("only a lag has a delay; leave out --ms, or say how long the fault lasts with --for")
	}
	fault := devnet.Fault{Do: c.Do, Target: c.Target, Ms: c.Ms}
	err := devnet.InjectAt(ctx, c.Dir, fault, c.For, func(targets []string) {
		fmt.Printf("%s: %s, for %v\n", c.Do, strings.Join(targets, ", "), c.For)
	})
	if err == nil {
		fmt.Println("undone")
	}
	return err
}
