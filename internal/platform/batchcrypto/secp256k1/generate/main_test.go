package main

import (
	"bytes"
	"os"
	"testing"
)

// The generator proves the bounds of what it writes, so that must be the assembly in use.
func TestTheAssemblyIsCurrent(t *testing.T) {
	for target := range formulas {
		committed, err := os.ReadFile("../" + target.file)
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(committed, assembly(target)) {
			t.Errorf("%s is not what the generator writes; run go generate ./internal/platform/batchcrypto/secp256k1", target.file)
		}
	}
}
