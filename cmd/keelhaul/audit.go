package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/internal/bench/report"
	"github.com/keelhaul/keelhaul/internal/history"
)

type auditCmd struct {
	Histories []string `arg:"" type:"path" name:"history" help:"A history that keelhaul bench left in D/history; one for each share of the run."`
	Report    string   `type:"path" placeholder:"R" help:"Where to write the bench report, as JSON."`
}

func (c *auditCmd) Run(ctx context.Context) error {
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

func (c *auditCmd) publish(r *report.Report) error {
	r.Print(os.Stdout)
	if c.Report != "" {
		text, err := json.MarshalIndent(r, "", "  ")
		if err == nil {
			err = os.WriteFile(c.Report, append(text, '\n'), 0o644)
		}
		if err != nil {
			return fmt.Errorf("write the report: %w", err)
		}
	}
	if len(r.Violations) > 0 {
		return errors.New("the audit is not clean")
	}
	return nil
}
