package recovery

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
)

// noteUnclaimed notes a directory that has no readable manifest, if it has a node's data. Other programs use names such as "log"
// too, so a single such file counts only in a directory that is named after a node, or if it is a gateway's receipts.
func (s *Survey) noteUnclaimed(dir string, entries []fs.DirEntry) {
	if slices.ContainsFunc(s.unclaimed, func(outer string) bool { return strings.HasPrefix(dir, outer+string(filepath.Separator)) }) {
		return
	}
	isNamed := slices.ContainsFunc(s.Network.Nodes, func(node config.Node) bool { return node.Name == filepath.Base(dir) })
	hasReceipts := slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == unrecorded.DirName })
	for _, list := range []inventory.List{inventory.Member, inventory.Chain, inventory.Gateway} {
		salvaged := 0
		for _, entry := range entries {
			if list.Find(entry.Name()).Fate == inventory.Salvaged {
				salvaged++
			}
		}
		if salvaged > 1 || salvaged == 1 && (isNamed || hasReceipts) {
			s.unclaimed = append(s.unclaimed, dir)
			s.note(dir, "has a node's data, but no readable manifest says whose, so it is left out")
			return
		}
	}
}
