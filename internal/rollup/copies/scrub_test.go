package copies

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

func TestARepairerFindsDamageThatNobodyReads(t *testing.T) {
	s, dir := newSource(t), t.TempDir()
	first, last := s.seal(), s.seal()
	store := blockstore.New(s.genesis, dir, blockstore.LogOptions(1<<20))
	defer store.Close()
	r := NewRepairer(store, &s.genesis.Chains[0], s.fetch, []string{"chain"})
	r.scrubber.Step(time.Now().Add(-time.Minute), store, 0, 0)
	_, err := r.Fill(t.Context(), 0, last)
	check(t, err)
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	leg, damaged := bytes.Repeat([]byte{1}, 100), 0
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, leg) {
			check(t, os.WriteFile(path, bytes.Replace(content, leg, make([]byte, len(leg)), 1), 0o600))
			damaged++
		}
	}
	check(t, r.Repair(t.Context(), 0, last))
	if _, err := store.Read(store.Find(first).Parts[0], nil); err != nil || damaged != 1 {
		t.Errorf("after damage to %d files, a read gives %v", damaged, err)
	}
}
