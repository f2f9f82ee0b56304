package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

type waiveCmd struct {
	Nodes []string `arg:"" help:"The nodes to do without. Name them only if no disk was rolled back, since they may be the last that know better."`

	AcceptFork bool `help:"Confirm the waiver. If a disk was rolled back, the record forks, or a sequence number is signed twice and the bond is slashed."`
}

func (c *waiveCmd) Run(ctx context.Context, parent *adminCmd) error {
	if !c.AcceptFork {
		return errors.New("if any sequencer's or member's disk was rolled back or restored, a waiver forks the record, or gets the bond " +
			"slashed; if none was, and those nodes cannot be started, add --accept-fork")
	}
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
