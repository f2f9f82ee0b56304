package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record/archive"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// The only disk at hand is that of a member which stopped at block 20, while another member goes on.
func TestAnArchiveIsNotUpToDateWithADiskThatTheNetworkHasLeftBehind(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	g, dir := rulestest.SmallGenesis(), t.TempDir()
	hosts := map[config.Role][]string{}
	for _, role := range config.Roles {
		hosts[role] = []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}
	}
	hosts[config.ChainRole] = hosts[config.ChainRole][:len(g.Chains)]
	nodes, err := devnet.Place(g, hosts, 1000)
	check(err)
	topology := config.Topology{Tuning: config.DefaultTuning(), Nodes: nodes}
	members := topology.Names(config.Settlement)
	running := httptest.NewUnstartedServer(nil)
	defer running.Close()
	for i := range nodes {
		if nodes[i].Name == members[1] {
			nodes[i].HTTP = running.Listener.Addr().String()
		}
	}
	network, err := config.Create(devnet.ConfigDir(dir), g, topology)
	check(err)
	var height, hashOfLastBlock, genesisHash atomic.Value
	genesisHash.Store(network.Genesis.Hash())
	var delay atomic.Int64
	running.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Duration(delay.Load()))
		if r.URL.Path != "/status" {
			block := map[string]any{"number": "0x14", "hash": hashOfLastBlock.Load()}
			if request, _ := io.ReadAll(r.Body); bytes.Contains(request, []byte("latest")) {
				block["number"] = fmt.Sprintf("%#x", height.Load())
			}
			_ = json.NewEncoder(w).Encode(map[string]any{"id": 1, "result": block})
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{
			"name": members[1], "ready": true, "genesis": genesisHash.Load(), "settlementBlock": height.Load(),
		})
	})
	running.Start()

	game := rulestest.NewGame(t, network.Genesis, t.TempDir())
	store, err := verdictstore.Open(t.Context(), network, members[0], devnet.DataDir(dir, members[0]), slog.Default())
	check(err)
	for game.Height < 20 {
		game.EndBlock()
		err = errors.Join(err, store.Add(game.Blocks[len(game.Blocks)-1]))
	}
	check(errors.Join(err, store.Close()))

	command := archiveCmd{recordFlags{Dir: dir}, t.TempDir()}
	height.Store(50)
	hashOfLastBlock.Store(common.Hash{1})
	for _, slowness := range []time.Duration{1200 * time.Millisecond, 0} {
		delay.Store(int64(slowness))
		err = command.Run(t.Context())
		if files, _ := filepath.Glob(filepath.Join(command.Out, "0*")); err == nil || len(files) > 0 {
			t.Errorf("with another history that answers in %s, the archive has %v, and the error is %v", slowness, files, err)
		}
	}
	genesisHash.Store(common.Hash{2})
	if err := (&archiveCmd{recordFlags{Dir: dir}, t.TempDir()}).Run(t.Context()); !errors.Is(err, archive.ErrEndNotProven) {
		t.Errorf("with another network running, the error is %v", err)
	}
	anchored := archiveCmd{recordFlags{Dir: dir, anchorsFlag: anchorsFlag{t.TempDir()}}, t.TempDir()}
	for _, end := range []anchor.Point{{Height: 20, Hash: game.Hash}, {Height: 50}} {
		for _, member := range members {
			file, err := anchor.Open(disk.OS, anchor.Path(anchored.Anchors, network.Genesis.Hash(), member), t.TempDir())
			check(err)
			check(file.Advance(end))
		}
		if err := anchored.Run(t.Context()); (err == nil) != (end.Height == 20) {
			t.Errorf("with the anchors at block %d, the error is %v", end.Height, err)
		}
	}
	height.Store(20)
	genesisHash.Store(network.Genesis.Hash())
	hashOfLastBlock.Store(store.Head().Hash)
	check(command.Run(t.Context()))
	height.Store(100)
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "block 100") {
		t.Errorf("with the network at block 100, the error is %v", err)
	}
}
