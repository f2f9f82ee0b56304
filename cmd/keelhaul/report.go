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

// makeDirs comes first, because it is better to fail before a long run than after it.
func (f *reportFiles) makeDirs() error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(f.Report), 0o755), os.MkdirAll(filepath.Dir(f.HTML), 0o755)); err != nil {
		return fmt.Errorf("%w; choose another place for the report", err)
	}
	return nil
}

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
