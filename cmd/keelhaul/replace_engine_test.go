package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Guarantees: G45.
func TestReplaceSaysHowToMoveAnEngine(t *testing.T) {
	c := initInZones(t)
	c.EVM = []string{"quay"}
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	printed, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	if err != nil {
		t.Fatal(err)
	}
	defer printed.Close()
	defer func(real *os.File) { os.Stdout = real }(os.Stdout)
	os.Stdout = printed
	if err := (&replaceCmd{Name: "quay", Host: "d1", Zone: "d"}).Run(&adminCmd{Config: c.Dir}); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(printed.Name())
	for _, want := range []string{"Stop quay.engine too, and copy its directory", "keelhaul engine ", " --jwt "} {
		if !strings.Contains(string(text), want) {
			t.Errorf("%q is missing from:\n%s", want, text)
		}
	}
}
