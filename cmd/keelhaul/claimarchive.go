package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

// claimFromDirectory claims a receipt with excerpts from a data directory, since no node of a network that has ended can run.
func (c *claimCmd) claimFromDirectory(ctx context.Context, receipt *promise.Receipt) error {
	blocks, err := recordstore.Open(filepath.Join(c.Archive, verdictstore.RecordDir), disk.Options{ReadOnly: true})
	if err != nil {
		return fmt.Errorf("%s holds no record: %w", c.Archive, err)
	}
	defer blocks.Close()
	_, height := blocks.Range()
	excerpts := []*record.Excerpt{}
	for i := range receipt.Promise.Legs {
		excerpt, err := blocks.Excerpt(record.PositionOf(&receipt.Promise.Legs[i]), height)
		if err == nil {
			excerpts = append(excerpts, excerpt)
		} else if !refusal.IsForgotten(err) { // The block may never have become final.
			return err
		}
	}
	urls, err := c.urls()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return jsonrpc.NewHedgedCaller(10*time.Second, func() []string { return urls }).Call(ctx, nil, "keelhaul_claim", receipt, excerpts)
}
