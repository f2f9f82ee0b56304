package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
)

// reportFiles are the flags that bench and audit share.
type reportFiles struct {
	Report string `type:"path" placeholder:"R" help:"Where to write the report, as JSON."`
	HTML   string `type:"path" placeholder:"H" help:"Where to write the report, as one web page with charts."`
}

// makeDirs creates the directories for the reports. Commands call it first, so that a bad path fails before a long run
// rather than after the run.
func (f *reportFiles) makeDirs() error {
	err := errors.Join(os.MkdirAll(filepath.Dir(f.Report), 0o755), os.MkdirAll(filepath.Dir(f.HTML), 0o755))
	if err != nil {
		return fmt.Errorf("%w; choose another place for the report", err)
	}
	return nil
}

// publish prints the report and writes its files. It fails if the audit found a violation of a guarantee.
func (f *reportFiles) publish(r *report.Report) error {
	r.Print(os.Stdout)
	if err := errors.Join(writeReport(f.Report, r.JSON), writeReport(f.HTML, r.HTML)); err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	if len(r.Violations) > 0 {
		return errors.New("the audit is not clean")
	}
	return nil
}

// writeReport writes the output of render to path, and does nothing if path is empty.
func writeReport(path string, render func() ([]byte, error)) error {
	if path == "" {
		return nil
	}
	text, err := render()
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
