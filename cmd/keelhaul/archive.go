package main

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/record/archive"
)

type archiveCmd struct {
	recordFlags
	Out string `required:"" type:"path" placeholder:"A" help:"The archive's directory, which is created or extended."`
}

func (c *archiveCmd) Run(ctx context.Context) error {
	source, witness, err := c.locate(ctx)
	if err != nil {
		return err
	}
	added, err := source.AddTo(ctx, c.Out, witness)
	for _, file := range added {
		fmt.Printf("%s: settlement blocks %d to %d\n", file.Path, file.First, file.Last)
	}
	if err != nil {
		return err
	}
	last, err := archive.LastBlock(c.Out)
	if err != nil {
		return err
	}
	if len(added) == 0 {
		fmt.Printf("the archive is up to date, and ends with block %d\n", last)
	}
	return nil
}
