package main

import (
	"context"
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/internal/platform/config"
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
	overview := pollPauses(ctx, network)
	if err := copyPauses(network, overview, c.Out); err != nil {
		return fmt.Errorf("%s lacks the list of paused chains, so make another backup: %w", c.Out, err)
	}
	if err := witnessRecord(ctx, network, overview); err != nil {
		return fmt.Errorf("%s is complete, but keep the earlier backups: %w", c.Out, err)
	}
	if err := network.NoteSeen(config.Seen{BackupMs: overview.TimeMs}); err != nil {
		fmt.Fprintf(os.Stderr, "%s was not updated: %v\n", config.SeenFile, err)
	}
	fmt.Printf("%s holds the record and every chain up to settlement block %d, %s.\n", c.Out, head.Height, head.Hash)
	fmt.Println("No node starts on a backup. To use it, name it in keelhaul recover.")
	return nil
}
