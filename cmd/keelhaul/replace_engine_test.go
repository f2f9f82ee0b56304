package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// expectReplaceToPrint moves a node, and looks for each wanted text in the instructions.
func expectReplaceToPrint(t *testing.T, dir, node string, wanted ...string) {
	t.Helper()
	printed, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	if err != nil {
		t.Fatal(err)
	}
	defer printed.Close()
	defer func(real *os.File) { os.Stdout = real }(os.Stdout)
	os.Stdout = printed
	if err := (&replaceCmd{Name: node, Host: "d1", Zone: "d"}).Run(t.Context(), &adminCmd{Config: dir}); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(printed.Name())
	for _, want := range wanted {
		if !strings.Contains(string(text), want) {
			t.Errorf("%q is missing from:\n%s", want, text)
		}
	}
}

func TestReplaceSaysHowToMoveAnEngine(t *testing.T) {
	c := initInZones(t)
	c.EVM = []string{"quay"}
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectReplaceToPrint(t, c.Dir, "quay", "Stop quay.engine too, and copy its directory", "keelhaul engine ", " --jwt ")
}

func TestReplaceNamesAllThatAnAddedChainNeeds(t *testing.T) {
	c := initInZones(t)
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	network, err := config.Load(c.Dir)
	if err != nil {
		t.Fatal(err)
	}
	holm := genesis.Chain{Name: "holm", ChainID: 7009, GasLimit: 30_000_000, BaseFee: 1e9, Engine: genesis.EVM}
	grown, err := network.Genesis.AddChain(holm, time.Now().UnixMilli())
	if err != nil {
		t.Fatal(err)
	}
	_, err = config.AddNode(c.Dir, config.NewNode{Name: "holm", Role: config.ChainRole, Host: "a1"})
	err = errors.Join(err,
		os.WriteFile(filepath.Join(c.Dir, config.ChainsFile), config.ChainsText(grown), 0o600),
		os.WriteFile(filepath.Join(c.Dir, "inheritance.bin"), nil, 0o600),
		os.MkdirAll(network.ImportDir("holm"), 0o700),
		os.WriteFile(filepath.Join(network.ImportDir("holm"), "state"), nil, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	expectReplaceToPrint(t, c.Dir, "holm", "Stop holm.engine too", " --jwt ", " imports/holm/state", " inheritance.bin", " chains.json", " keys/holm.key")
}
