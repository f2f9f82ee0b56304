package main

import (
	"context"
	"fmt"
	"strings"
)

type waiveCmd struct {
	Nodes []string `arg:"" help:"The nodes to do without. Name them only if no disk was rolled back, since they may be the last that know better."`
}

func (c *waiveCmd) Run(ctx context.Context, parent *adminCmd) error {
	operator, err := parent.operator()
	if err != nil {
		return err
	}
	names := strings.Join(c.Nodes, ", ")
	switch wasAwaited, err := operator.Waive(ctx, c.Nodes...); {
	case err != nil:
		return err
	case wasAwaited:
		fmt.Printf("The election has done without %s. A waiver holds for one election.\n", names)
	default:
		fmt.Printf("Nothing has changed: no election waits for %s.\n", names)
	}
	return nil
}
