package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/internal/recovery"
)

func TestNoNodeStartsInTheMiddleOfARecovery(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, recovery.PendingFile), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	command := nodeCmd{configFlags: configFlags{Dir: dir}}
	if err := command.Run(t.Context(), new(kong.Context)); err == nil || !strings.Contains(err.Error(), "recover apply") {
		t.Errorf("got %v", err)
	}
}

func TestASecondRecoveryNeedsAnotherDirectory(t *testing.T) {
	command := recoverApplyCmd{Out: t.TempDir()}
	command.Config = filepath.Join(command.Out, "config")
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "choose another --out") {
		t.Errorf("got %v", err)
	}
}
