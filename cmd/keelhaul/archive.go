package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

type archiveCmd struct {
	recordFlags
	Out string `required:"" type:"path" placeholder:"A" help:"The archive's directory, which is created or extended."`
}

func (c *archiveCmd) Run(ctx context.Context) error {
	network, dataDirs, err := c.locate()
	if err != nil {
		return err
	}
	checkEnd := expectRunningRecord(ctx, network)
	added, err := verdictstore.Archive(ctx, dataDirs, c.Out, runningWitness(ctx, network))
	for _, file := range added {
		fmt.Printf("%s: settlement blocks %d to %d\n", file.Path, file.First, file.Last)
	}
	if err != nil {
		return err
	}
	last, err := verdictstore.ArchiveEnd(c.Out)
	if err := cmp.Or(err, checkEnd(last)); err != nil {
		return err
	}
	if len(added) == 0 {
		fmt.Printf("the archive is up to date with these disks, which end with block %d\n", last)
	}
	return nil
}
