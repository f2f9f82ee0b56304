package settlement

import (
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
)

func TestABlockIsWideOnlyWhereNoMemberOfRelease2CanFollow(t *testing.T) {
	const narrow = 32 << 20
	for _, c := range []struct {
		founded, started genesis.Release
		isWide           bool
	}{
		{genesis.Release2, 0, false},
		{genesis.Release1, genesis.Release2, false},
		{genesis.Release2, genesis.Release3, true},
		{genesis.Release3, 0, true},
	} {
		m := newRig().machine
		m.genesis.Release = c.founded
		m.Apply(raftlog.EntryID{Index: 1}, record.Encode(&entry{Version: versionToStart(c.started), EndBlockMs: 1}))
		one := wire.AppendStatement(nil, promiseAt(m.genesis, 1))
		offered := narrow/len(one) + 1000
		e := entry{Version: entryVersion, Statements: statements{First: 1, Data: bytes.Repeat(one, offered)}}
		m.Apply(raftlog.EntryID{Index: 2}, record.Encode(&e))
		want := (narrow + len(one) - 1) / len(one)
		if c.isWide {
			want = offered
		}
		if m.Open.Count != uint64(want) {
			t.Errorf("%+v: the block has %d statements, not %d", c, m.Open.Count, want)
		}
	}
}
