package main

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

type auditCmd struct {
	Histories []string `arg:"" type:"path" name:"history" help:"A history that keelhaul bench saved in D/history. Name one for each share of the run."`
	reportFiles
}

func (c *auditCmd) Run(ctx context.Context) error {
	if err := c.makeDirs(); err != nil {
		return err
	}
	saved, err := history.Open(c.Histories...)
	if err != nil {
		return err
	}
	fmt.Println("Auditing.")
	// The audit cannot be cancelled, so it runs on a goroutine that an interrupt abandons.
	done := make(chan *report.Report, 1)
	go func() { done <- report.Of(saved.History) }()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case r := <-done:
		if err := saved.Err(); err != nil {
			return err
		}
		return c.publish(r)
	}
}
