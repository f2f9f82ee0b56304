package settlement

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestANewMemberThatListsOnlyItselfFoundsARecordOnlyIfAnotherNodeAgrees(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.agree()
	c.stop(everyone...)
	dir := t.TempDir()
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
		anchors, _ := filepath.Glob(c.path("anchors/*.anchor"))
		return len(anchors) > 0
	}
	if time.Sleep(4 * electionTimeout); hasPublished() { // The witnesses so far list three members.
		t.Fatal("the member has made a block alone")
	}
	c.stopWitnesses()
	c.testify()
	c.until("the member has made a block", hasPublished)
}
