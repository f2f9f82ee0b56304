package main

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/recovery"
)

type backupCmd struct {
	configFlags
	Out string `required:"" type:"path" placeholder:"DIR" help:"A new or empty directory for the backup. It gets no keys, so keep the configuration safe too."`
}

func (c *backupCmd) Run(ctx context.Context) error {
	network, err := c.loadWithInheritance()
	if err != nil {
		return err
	}
	head, err := recovery.Backup(ctx, network, c.Out)
	if err != nil {
		return err
	}
	noteChangedPauses(ctx, network)
	fmt.Printf("%s holds the record and every chain up to settlement block %d, %s.\n", c.Out, head.Height, head.Hash)
	fmt.Println("No node starts on a backup. To use it, name it in keelhaul recover.")
	return nil
}
