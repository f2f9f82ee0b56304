package main

import (
	"bytes"
	"os"
	"testing"
)

// The generator proves the bounds of what it writes, so that must be the assembly in use.
func TestTheAssemblyIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../formulas_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(committed, assembly()) {
		t.Fatal("formulas_amd64.s is not what the generator writes; run go generate ./internal/lanes/secp256k1")
	}
}
