package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestABackupThatAFullDiskHasCutShortCanBeRepeated(t *testing.T) {
	w := newWorld(t, members...)
	network := w.network()
	whole := network.GenesisText()
	for name, c := range map[string]struct {
		isClaimed bool
		file      string
		content   []byte
		isRefused bool
	}{
		"in its manifest":    {false, "manifest.new", nil, false},
		"before its genesis": {true, config.GenesisFile, nil, false},
		"in its genesis":     {true, config.GenesisFile, whole[:len(whole)/2], false},
		"a complete backup":  {true, config.GenesisFile, whole, true},
		"other files":        {false, "letter", nil, true},
	} {
		dir := t.TempDir()
		claim := func() error {
			lock, err := claimForBackup(network, dir)
			if err != nil {
				return err
			}
			return lock.Close()
		}
		if c.isClaimed {
			w.must(claim())
		}
		w.must(os.WriteFile(filepath.Join(dir, c.file), c.content, 0o644))
		if err := claim(); (err != nil) != c.isRefused {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
