package main

import (
	"context"
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/internal/testing/demo"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type demoCmd struct {
	Dir string `type:"path" placeholder:"D" help:"Keep the network's files here (default: a temporary directory)."`
}

func (c *demoCmd) Run(ctx context.Context) (err error) {
	dir := c.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "keelhaul-demo"); err != nil {
			return err
		}
	}
	err = demo.Run(ctx, dir, os.Stdout)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nThe nodes' logs are kept: %s", err, devnet.LogFile(dir, "*"))
	}
	if c.Dir == "" {
		os.RemoveAll(dir)
	}
	return err
}
