package main

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
)

type archiveCmd struct {
	recordFlags
	Out string `required:"" type:"path" placeholder:"A" help:"The archive's directory, which is created or extended."`
}

func (c *archiveCmd) Run(ctx context.Context) error {
	_, dataDirs, err := c.locate()
	if err != nil {
		return err
	}
	added, err := verdictstore.Archive(ctx, dataDirs, c.Out)
	for _, file := range added {
		fmt.Printf("%s: settlement blocks %d to %d\n", file.Path, file.First, file.Last)
	}
	if len(added) == 0 && err == nil {
		fmt.Println("the archive is up to date")
	}
	return err
}
