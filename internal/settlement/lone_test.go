package settlement

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

func TestANewMemberThatListsOnlyItselfFoundsARecordOnlyIfAnotherNodeAgrees(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.agree()
	c.stop(everyone...)
	withThree, dir := c.Network, t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(c.Dir)))
	path := filepath.Join(dir, config.TopologyFile)
	text, err := os.ReadFile(path)
	must(t, err)
	tables := slices.DeleteFunc(strings.Split(string(text), "\n["), func(table string) bool {
		return strings.Contains(table, "settlement-2") || strings.Contains(table, "settlement-3")
	})
	must(t, os.WriteFile(path, []byte(strings.Join(tables, "\n[")), 0o644))
	c.Network, err = config.Load(dir)
	must(t, err)
	c.data = t.TempDir()
	c.start("settlement-1")
	defer c.stop("settlement-1")

	hasPublished := func() bool {
		anchors, _ := os.ReadDir(c.path("anchors"))
		return len(anchors) > 0
	}
	askUntil := func(network *config.Network, isDone func() bool) {
		sequencer, err := transport.New(network, "sequencer-1", slog.New(slog.DiscardHandler))
		must(t, err)
		defer sequencer.Close()
		c.until("the member has made a block", func() bool {
			sequencer.Send("settlement-1", new(protocol.WantSettlementStatus))
			return isDone()
		})
	}
	began := time.Now()
	if askUntil(withThree, func() bool { return time.Since(began) > 4*electionTimeout }); hasPublished() {
		t.Fatal("the member has made a block alone")
	}
	askUntil(c.Network, hasPublished)
}
