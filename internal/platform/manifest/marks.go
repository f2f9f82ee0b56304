package manifest

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A directory from before manifests has two marks, which are empty files: [v2-]ROLE-GENESIS.owner and NAME.node. The
// manifest shares the first one's suffix, so one rename migrates the directory, and the release that wrote the marks
// then refuses it.
const nameMarkSuffix = ".node"

func isMark(path string) bool { return !strings.HasPrefix(filepath.Base(path), filePrefix) }

func markSuffix(network common.Hash) string { return fmt.Sprintf("-%x%s", network[:8], fileSuffix) }

// checkMarks is Check for the directory of the mark at path.
func (m Manifest) checkMarks(fsys disk.FS, path string) error {
	dir := filepath.Dir(path)
	if strings.TrimPrefix(filepath.Base(path), "v2-") != string(m.Role)+markSuffix(m.Network) {
		return foreign(dir, otherNetwork)
	}
	marks, err := disk.ListOn(fsys, dir, nameMarkSuffix)
	for _, mark := range marks {
		if name := strings.TrimSuffix(filepath.Base(mark), nameMarkSuffix); name != url.PathEscape(m.Node) {
			return foreign(dir, m.otherNode(name))
		}
	}
	return err
}

func removeNameMarks(fsys disk.FS, dir string) error {
	marks, err := disk.ListOn(fsys, dir, nameMarkSuffix)
	for _, mark := range marks {
		if err := fsys.Remove(mark); err != nil {
			return err
		}
	}
	return err
}
