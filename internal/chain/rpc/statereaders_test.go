package rpc

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func TestSlowDownloadsKeepOnlyTheNewestCheckpointsOnTheDisk(t *testing.T) {
	const checkpoints, size = maxCheckpointsRead + 2, 24 << 20 // No socket buffers that much.
	path := filepath.Join(t.TempDir(), "checkpoint")
	d := &publicData{checkpointPath: path, published: func() *machine.Progress { return new(machine.Progress) }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.serveState(w, r) != nil {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	var downloads []io.Reader
	for range checkpoints {
		Want(t, "error of the checkpoint", disk.WriteFile(path, func(w io.Writer) error {
			_, err := w.Write(make([]byte, size))
			return err
		}), nil)
		for range 2 {
			response, err := http.Get(server.URL)
			Want(t, "error of the download", err, nil)
			defer response.Body.Close()
			_, err = io.CopyN(io.Discard, response.Body, 1)
			Want(t, "error of the first byte", err, nil)
			downloads = append(downloads, response.Body)
		}
	}
	for i, download := range downloads {
		_, err := io.Copy(io.Discard, download)
		if isKept := i/2 >= checkpoints-maxCheckpointsRead; isKept != (err == nil) {
			t.Errorf("a download of checkpoint %d of %d ended with %v", i/2+1, checkpoints, err)
		}
	}
}
