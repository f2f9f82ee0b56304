package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

// claimFromDirectories claims a receipt with excerpts from data directories, since no node of a network that has ended can run.
func (c *claimCmd) claimFromDirectories(ctx context.Context, receipt *promise.Receipt, dirs []string) error {
	records, err := verdictstore.OpenStopped(disk.OS, dirs...)
	if err != nil {
		return err
	}
	defer records.Close()
	excerpts := []*record.Excerpt{}
	for i := range receipt.Promise.Legs {
		excerpt, err := records.Excerpt(record.PositionOf(&receipt.Promise.Legs[i]))
		if err != nil {
			return err
		} else if excerpt != nil { // The block may never have become final.
			excerpts = append(excerpts, excerpt)
		}
	}
	urls, err := c.urls()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = jsonrpc.NewHedgedCaller(10*time.Second, func() []string { return urls }).Call(ctx, nil, "keelhaul_claim", receipt, excerpts)
	if errors.Is(err, refusal.ClaimExpired) && len(dirs) == 1 && len(excerpts) > 0 {
		return fmt.Errorf("%w; if this archive has missed later blocks, add --archive with the directory of a member or a backup", err)
	}
	return err
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
