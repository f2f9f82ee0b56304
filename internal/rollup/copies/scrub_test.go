package copies

import (
	"bufio"
	"bytes"
	"context"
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

// Guarantees: G23.
func TestABlockThatIsDamagedAtOtherBytesInEveryCopyIsMended(t *testing.T) {
	s := newSource(t)
	only := s.seal()
	stores := map[string]*blockstore.Store{}
	for i, name := range []string{"a", "b", "c"} {
		dir := t.TempDir()
		stores[name] = blockstore.New(s.genesis, dir, blockstore.LogOptions(1<<20))
		defer stores[name].Close()
		_, err := NewRepairer(stores[name], &s.genesis.Chains[0], s.fetch, []string{"chain"}).Fill(t.Context(), 0, only)
		check(t, err)
		paths, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			if leg := bytes.Index(content, bytes.Repeat([]byte{1}, legBytes)); leg >= 0 {
				content[leg+3000*i] ^= 2
				check(t, os.WriteFile(path, content, 0o600))
			}
		}
		if _, err := stores[name].Read(stores[name].Find(only).Parts[0], nil); err == nil {
			t.Fatal("the copy is not damaged")
		}
	}
	fetch := func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
		return (&source{store: stores[from]}).fetch(ctx, from, name, argument, read)
	}
	hole, err := NewRepairer(stores["a"], &s.genesis.Chains[0], fetch, []string{"b", "c"}).Fill(t.Context(), 0, only)
	if check(t, err); hole != nil {
		t.Error("the block is gone, although every byte of it is on two disks")
	}
}
