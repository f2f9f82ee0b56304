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
	if err = operator.Waive(ctx, c.Nodes...); err == nil {
		fmt.Printf("No election waits for %s now. After the next restart of most replicas, one will again.\n", strings.Join(c.Nodes, ", "))
	}
	return err
}
