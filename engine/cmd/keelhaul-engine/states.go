package main

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"runtime"
	"sync"
	"syscall"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/log"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/engine/statecopy"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// The library cannot change its database while it runs. So a copy is imported beside it, and takes its place at the next start.
const (
	databaseDir = "geth/chaindata"
	restoredDir = "geth/restored"
	replacedDir = "geth/replaced"
)

// A stateServer serves engineapi.StateSocket.
type stateServer struct {
	*library
	genesis   *statecopy.Genesis
	tries     *triedb.Database
	importing sync.Mutex
	restored  chan struct{} // is closed once restoredDir is whole
}

func (s *stateServer) serve() (stop func() error, err error) {
	socket, err := openSocket(engineapi.StateSocket)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{hash}", s.export)
	routes.HandleFunc("PUT /", s.restore)
	server := &http.Server{Handler: routes}
	go server.Serve(socket)
	return server.Close, nil
}

func (s *stateServer) export(w http.ResponseWriter, r *http.Request) {
	db := s.eth.ChainDb()
	err := db.SyncKeyValue() // So no power cut leaves the engine behind its own copy, to which it would lose its older blocks.
	if err == nil {
		err = statecopy.Export(r.Context(), db, s.tries, common.HexToHash(r.PathValue("hash")), w)
	}
	if err != nil {
		if r.Context().Err() == nil {
			log.Error("Cannot copy the state", "err", err)
		}
		panic(http.ErrAbortHandler) // The node sees that the answer is not whole.
	}
}

func (s *stateServer) restore(w http.ResponseWriter, r *http.Request) {
	s.importing.Lock() // After a success it stays held, until the process is replaced.
	if err := statecopy.Create(restoredDir, s.genesis, r.Body); err != nil {
		s.importing.Unlock()
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	w.WriteHeader(http.StatusNoContent)
	_ = http.NewResponseController(w).Flush() // A node that has left finds the new head anyway.
	close(s.restored)
}

// adoptRestored puts an imported copy in the place of the database, if there is one. The directory must be locked.
func adoptRestored() error {
	if _, err := os.Stat(restoredDir); err == nil {
		if err := os.RemoveAll(replacedDir); err != nil {
			return err
		}
		if err := os.Rename(databaseDir, replacedDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.Rename(restoredDir, databaseDir); err != nil {
			return err
		}
	}
	go os.RemoveAll(replacedDir) // It may be large. The next start tries again.
	return nil
}

// Only the first thread holds the signal that ends this process with its parent, so that one must replace the process.
func init() { runtime.LockOSThread() }

// restarter returns a function that replaces this process with a new one, as it was started.
func restarter() (restart func() error, err error) {
	dir, err := os.Getwd()
	return func() error {
		if err := os.Chdir(dir); err != nil {
			return err
		}
		return syscall.Exec("/proc/self/exe", os.Args, os.Environ())
	}, err
}
