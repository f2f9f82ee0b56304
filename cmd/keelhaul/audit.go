package main

import (
	"context"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

type auditCmd struct {
	Histories []string `arg:"" type:"path" name:"history" help:"A history that keelhaul bench left in D/history; one for each share of the run."`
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
