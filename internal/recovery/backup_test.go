package recovery

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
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

func TestABackupTakesItsCopiesFromAMemberThatIsReady(t *testing.T) {
	w := newWorld(t, members...)
	network, store := w.network(), storetest.FilledStore(t, w.Game, 1024, w.Height)
	for i, node := range network.Nodes {
		mux := http.NewServeMux()
		store.ServeRecord(mux, network, func() bool { return node.Name != members[0] })
		server := httptest.NewServer(mux)
		defer server.Close()
		network.Nodes[i].HTTP = server.Listener.Addr().String()
	}
	b := &backup{network: network, dir: t.TempDir(), members: members}
	b.fetch = func(_ context.Context, member, _ string, _ []byte, _ func(*bufio.Reader) error) error {
		if member == members[0] {
			t.Error("the member that is cut off was asked first")
		}
		return nil
	}
	var err error
	b.record, err = verdictstore.Open(t.Context(), network, "", b.dir, slog.New(slog.DiscardHandler))
	w.must(err)
	w.must(errors.Join(b.copyRecord(t.Context()), b.copyAccounts(t.Context(), 0), b.record.Close()))
}

// Guarantees: G23.
func TestABackupGoesOnWhileTheMembersRepairWhatItRunsInto(t *testing.T) {
	t.Parallel()
	const damagedBlocks = backupAttempts + 1
	w := newWorld(t, members[0])
	network, store := w.network(), storetest.FilledStore(t, w.Game, 1024, w.Height)
	mux := http.NewServeMux()
	store.ServeRecord(mux, network, func() bool { return true })
	intact := httptest.NewServer(mux)
	defer intact.Close()
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		response, err := http.Get(intact.URL + r.URL.RequestURI())
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		stream, _ := io.ReadAll(response.Body)
		if requests.Add(1) <= damagedBlocks {
			stream = stream[:len(stream)/4]
		}
		_, _ = out.Write(stream)
	}))
	defer server.Close()
	for i := range network.Nodes {
		network.Nodes[i].HTTP = server.Listener.Addr().String()
	}
	b := &backup{network: network, dir: t.TempDir(), members: members[:1]}
	var err error
	b.record, err = verdictstore.Open(t.Context(), network, "", b.dir, slog.New(slog.DiscardHandler))
	w.must(err)
	defer b.record.Close()
	if err := b.retry(t.Context(), func() error { return b.copyRecord(t.Context()) }); err != nil || b.record.Head().Height != w.Height {
		t.Errorf("the backup ends at block %d, with %v", b.record.Head().Height, err)
	}
}
